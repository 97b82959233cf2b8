# Delivery stalled after many unrelated transactions

**Found by** an independent tester of capture (a model). After 1.5 billion transaction ids without a captured write, every read of the
next batch exceeded the socket timeout.

**Cause.** An idle source gets no horizons, and `read_batch` ran 64 index scans for each 1,024 ids between two snapshots.

**Fix.** Each block after the first starts at the next id that has a record, which 64 index probes find. The blocks come from a recursive
query, which PostgreSQL evaluates lazily, so a read with a limit still stops early. Appending horizons on an idle source would not help
after an outage of all relays.

**Test.** `TransactionIdGapTest` reads 300 records among gaps of up to 5 billion ids. It exceeded its 30 seconds without the fix.
