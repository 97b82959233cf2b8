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

## The source's CPU per horizon

At peak load on a quiet 8-core machine, the feed's session used 0.22 cores, or 4.4 ms per horizon. With 66 captured tables, the
catalog checksum takes 0.7 to 1.1 ms, planning the batch's COPY 1.3 ms, and running it 0.9 ms.

| Design | Result | Kept |
|---|---|---|
| A prepared statement for up to 4,096 records and 2 MiB, and COPY beyond that | 0.21, 0.22, 0.22 → 0.18, 0.20, 0.19 cores in three alternating runs of `peak` | yes |
| The checksum by ranges of object ids instead of one index search per table and catalog (a SQL prototype) | 0.70 → 0.49 ms when all tables form one range, which a schema that grew over years does not | no |
| Fewer, wider runs of transaction ids with a visibility filter ("Merge neighboring transaction id runs in batch reads") | With 61 open transactions, 30 → 3.4 runs, and 0.72–0.82 → 0.52–0.78 ms per batch on a busy machine | no: it can scan a large transaction's records several times |

The prepared statement saved less than half of what the planning time suggested. A poll now takes 1.7 ms and a batch 1.6 ms. The profile
of the session was flat: buffer look-ups 6%, B-tree comparisons 5%, the kernel 16%.

The checksum could be skipped until PostgreSQL invalidates a cached plan that depends on the tables. That was not built, because
it is unsafe: a commit becomes visible before its invalidation messages are sent. The remaining option is fewer horizons,
which adds lag. It cannot reach T2's central CPU, of which the writers alone use more than the target.
