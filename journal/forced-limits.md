# Limits that remain, and why

Each was reviewed as a possible bug. The README lists those that a user can meet.

**A lock after a rewrite.** A new file node means that the table was truncated, rewritten or only moved, and nothing but its rows tells which. A `TRUNCATE` trigger would settle one case, but not `ALTER … USING` with an unchanged type. Delivering the other tables meanwhile would split the transaction that did the rewrite. So relays wait for the lock.

**A frozen process.** A stopped backend of an office's PostgreSQL server keeps its advisory lock and its row locks, and does not act on `pg_terminate_backend`. A second connection could write nothing. Likewise, a stopped office process keeps whichever of SQLite's locks it held. Only the end or the continuation of that process helps.

**A large row on a link that breaks.** A transfer resumes at a chunk, and a row is one chunk. Resuming inside it needs a new protocol version, and with it an upgrade of every office before any delivery. That was judged worse than the fault. It was not attempted.

**`char(n)` in a `SQL_ASCII` source.** Found by the test of [untranslatable text](bug-untranslatable-text.md). The source pads such a value to n bytes, and a PostgreSQL office to n characters. The values are equal as `char(n)`, but their hashes are not. Padding on the relay would change stored keys, and so need a rebuild of every store. It was not attempted.

**A round trip above 6 seconds.** Found by an independent tester of offices (a model), with a slow proxy. An office waits at most that long for each step of a connection. A longer limit would, after an outage, spend more than the promised 60 seconds on relays that are still unreachable. Parallel attempts would serve both, and were not attempted.

**A checkpoint on a slow disk.** The pages that change during a checkpoint must wait somewhere. The disk is what is slow, the heap is limited, and stopping capture would break the promise that a slow checkpoint stops no delivery. So that checkpoint fails, and the previous one stays valid.

**`pg_upgrade` from 15 to 18** was reported to fail once. An independent tester of operations (a model) repeated it with a control, and found no fault of slicerelay's. PostgreSQL 18's `initdb` enables data checksums, so the new cluster needs `--no-data-checksums`.

**The version number.** The second release reported itself as 0.1.0. The changelog calls it 0.2.0, and this one reports 0.3.0.
