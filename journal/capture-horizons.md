# Horizons, catalog states and batch reads

All figures are single runs on PostgreSQL 15 and 8 cores shared with other builds, so they are noisy.

## A catalog state per run of horizons

A fingerprint on every horizon has two problems. Reading it for 90 tables 50 times a second is expensive, and a relay cannot
compile the rules at an old horizon, because a stored snapshot cannot be imported again.

So a poll computes only a hash of the `xmin` of the relevant catalog rows (1.0 ms for 91 tables) and refuses to append when
it differs. A repeatable-read transaction then compiles the rules, repairs triggers, and stores the fingerprints with the
next horizon. No horizon exists at which the rules are invalid, and a needless hash change costs one such transaction.

File nodes reveal TRUNCATE, so there is no TRUNCATE trigger, which partitions would not inherit. The price is a table copy
after `VACUUM FULL` or `CLUSTER`.

`ALTER TYPE … RENAME VALUE` locks no table, so a writer can commit the old label after the table has been copied again.
Records of transactions older than such a change therefore cause another copy.

## Batches as ranges of transaction ids

PgQ scans from one `xmax` to the next and filters by visibility. A poll that appends nothing would then scan the records of
a large open transaction again each time. The difference of two snapshots is instead computed as a multirange, with one
index scan per range, which never visits an open transaction's records.

With 91 tables and 1,000 transactions a second, one relay's session used 18% of a source core (4 ms per horizon), and 2%
on an idle source. The batch's COPY is planned each time; a prepared statement for small batches has not been tried.

## Batches larger than the heap

Measured with a 256 MiB heap (a 16 MiB batch limit), eight-column rows and a sink that only counts.

| Case | Result |
|---|---|
| Parallel copy of 5 million rows | 2.4 s |
| 50,000 updates, in memory | 0.19 s |
| 5 million updates in one transaction, first version | 37.6 s |
| 1 million updates, first version (load 5, under a profiler) | 6.8 s |
| 1 million updates, images written directly to partitions after the first spill (load 40) | 6.5 s, then 4.0 s |

The first version refilled the hash map between spills. A quarter of its samples were in iterating and filling that map.

## A dump and restore needs an operator

A restored dump could be adopted automatically, since offices ahead of it are outside its history anyway. But a relay that
connects while the restore is running would deliver half-filled tables, so capture waits for `accept-history`.
