# A copy of thousands of partitions filled the source's lock table

**Found by** an independent tester of capture (a model). With 3,000 partitions and default settings, each copy failed with "out of
shared memory".

**Cause.** Every connection of a parallel copy locked every partition, and kept the locks on the indexes of those that it had read.

**Fix.** A copy uses at most a quarter of `max_locks_per_transaction` × `max_connections`. It opens only as many connections as fit,
releases index locks after each range of pages, and takes more partitions than that in groups, under the same snapshot. A partition that DDL
changes between two groups is read in a later round, as a locked one already was.

**Cost.** Two more round trips for each range of 16 MiB. With default settings, more than about 100 captured tables and partitions get fewer than
16 connections. `plan` and `verify` still lock every captured partition at once, on one connection.

**Test.** `ManyPartitionsTest`, on a server with a small lock table: 600 partitions on several connections, and 2,000 on one.
