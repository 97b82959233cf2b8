# Catalog changes without a copy

## Problem

Any change of a table's columns or file made every relay copy the table and rewrite its images, while no office got anything:
90 s for a column of `price` with 150 million rows in the source. Each copy first locked all captured tables, so one locked
table prevented the copy of any other.

## Choices

| Question | Choice | Rejected without being built |
|---|---|---|
| When does the journal suffice? | `DecisionTable` compares two fingerprints of each partition, and returns a `LeafAction`. | Event triggers need a superuser. |
| Did the rows only move? | One row whose `xmin` is outside the span of the transactions that have ended since the previous horizon | The snapshot's own `xmin` as the bound: one old open transaction would make every recent table a copy. `reltuples`: `ANALYZE` overwrites it in place. |
| A record with several readings | Look up every candidate key, and delete it only within its own partition. A wrong candidate can be the key of a row in another one. | Validate the text of every type. `xml` that is retyped to `text` loses its declaration undetectably, so a new string column's values are always reread. |
| Old images | A layout version in each log record, which takes no byte until the first change | Derive it from the record's horizon: a background load has none. |
| A row's partition | 4 bytes for each row of a partitioned table | Evaluate the bounds at the relay: hashes, collations and expressions |
| Several locked tables | Rounds that each wait in one lock's queue, with the journal in between | Hold one lock and wait for the next: it blocks one job for the length of the other. A `TRUNCATE` trigger would need no lock, but partitions do not inherit it. |

## Measurements

`large-fleet --office-stride 250 --scenarios schema-changes`: 150 million rows, 12,000 changes/s, one relay and six offices.
The source and the load shared an 8-core machine, and the relay had another. The figures are the longest relay delay in seconds,
one for each run. Without a change, the p99 lag was 0.2 s. Two offices were compared with SQL after each run, and were exact.

| Change | Decision table | With fingerprints in two queries | With one compilation on a pooled connection | With `FullVacuums` |
|---|---|---|---|---|
| Add a column to `price` | 1.5 | 1.1 | 0.8, 0.8 | 0.8 |
| Rename it | 1.6 | 1.1 | 0.8, 0.7 | 0.9 |
| Drop it | 1.1 | 0.8 | 0.6, 0.6 | 0.6 |
| The worst of those three on `customer` | 2.4 | 2.3 | 1.7, 1.4 | 1.6 |
| `VACUUM FULL price`, which runs for 74 to 103 s | 2.2 | | 3.5 | 1.2 |
| `CLUSTER price`, about 105 s | 1.8 | | 1.2 | 1.5 |
| Create, detach, drop or truncate a partition of 1.2 million rows, the worst | 1.8 | | 1.0 | |
| Truncate a table of 5.9 million rows | 5.6 | | 4.1 | |

The last row misses the target of 2 s: one batch deletes all those rows.

Two jobs each truncated and reloaded 1,000 rows in transactions of 2 s, twelve times, 1.3 s apart. The longest gap between
deliveries of another table, in seconds, from one run each:

| Pause between a job's transactions | 0a2237c | Now |
|---|---|---|
| 1 s | 35.5, until the jobs ended | 1.5 |
| 0.3 s | 27.5 | 0.5 |
| None | 24.5 | 3.6 |

With 2 million rows of seven columns, a change of layout took 611–871 ms in the store and now takes 40. Reading an image took
61–79 ns and takes 51–72. One that must be converted takes 160–185, until its row is written again.

## Wrong guesses

- **That no copy means no delay.** Recording the catalog and crossing it compiled the rules twice on three new connections,
  which took about 1.5 s on the busy source.
- **That a table is free once its rewrite has committed.** `VACUUM FULL` kept its lock for about 3 s more, until the statement
  ended, and the probe waited. A relay now notes running ones in `pg_stat_progress_cluster`, and needs no probe for them.
- **That replacing a trigger only had to avoid the copy.** It also waits for the table's writers, and no horizon existed meanwhile.
- **That copying a table replaces all its rows.** A partition that was loaded for a pending definition and then dropped was
  never discarded. Reading found this.

## Fuzzing

`DdlFuzzTest` adds composite, text, uuid, enum and redefined keys, nested types, custom casts, writer settings, swaps, default
partitions, locks during reads and a concurrent feed to the operations of the model from which the table came. 246 seeds ran
on PostgreSQL 15 and 240 on 18, 80 of each with crashes, and found no wrong row. Two seeds failed in the test itself: it held
a lock for which the feed rightly waited, and it compared two texts of the same subnormal `real`.

| Planted defect | First failing seed |
|---|---|
| No probe; no trigger version; no type version | 2; 0; 10 |
| The missing value is ignored; the first of several layouts is taken | 9; 1 |
| A new column's text is trusted | None of 53. `ObsoleteRecordTest` fails. |
| A rewrite with an added column is trusted; labels are trusted | Not fuzzed. `ObsoleteRecordTest` fails. |

By hand, with `verify` passing after each: a rewrite before a wraparound of transaction ids, followed by `VACUUM FULL` after it,
was copied; `VACUUM FULL` of rows from before the wraparound was not; nor was `pg_repack` under writes. Promotion was not fuzzed.

## Not done

- A default such as `now()`, or one that is dropped in the same transaction, still costs a copy and an update of every row.
  The schema goes to all offices, and that value may be outside the slice of some.
- A long lock that directly follows `CLUSTER` or `TRUNCATE` of the same table stops deliveries until it ends.
- A table that was loaded for a pending definition is copied again at activation if it needs any read before then.
- The first copy for a pending definition needs the locks of all its new tables at once. Deliveries continue meanwhile.
