# Limits that remain, and why

Each was reviewed as a possible bug. The README lists those that a user can meet.

**A lock after a rewrite.** A new file node means that the table was truncated, rewritten or only moved, and nothing but its rows tells which. A `TRUNCATE` trigger would settle one case, but not `ALTER … USING` with an unchanged type. Delivering the other tables meanwhile would split the transaction that did the rewrite. So relays wait for the lock.

**A frozen process.** A stopped backend of an office's PostgreSQL server keeps its advisory lock and its row locks, and does not act on `pg_terminate_backend`. A second connection could write nothing. Likewise, a stopped office process keeps whichever of SQLite's locks it held. Only the end or the continuation of that process helps.

**`pg_upgrade` from 15 to 18** was reported to fail once. An independent tester of operations (a model) repeated it with a control, and found no fault of slicerelay's. PostgreSQL 18's `initdb` enables data checksums, so the new cluster needs `--no-data-checksums`.

**The version number.** The second release reported itself as 0.1.0. The changelog calls it 0.2.0, and this one reports 0.3.0.
