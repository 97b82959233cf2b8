# Schema changes within a session, and their cost at an office

## Problem

A relay ended every session for a schema change, even for a new index. That needed a rejection reason, a two-minute admission wait, and an exception in the office's failover policy, which made a failover just after a change take 17 s. An office discarded its exceptions in each migration, so their tables were compared. One added column among 3,000 tables cost an office 200 s of CPU.

## Work that is in flight

| Option | Result |
|---|---|
| Cancel everything at a change | Not built. A long first load on a slow link would start again with each migration. |
| Convert a transfer to the new schema | Not built. The office would have to convert its spool. |
| **Finish a transfer that has begun, and redo all else** | Chosen. Such a transfer reads only immutable row versions. |

Planning may race with the successor's first batch. The ledger's flag is set before that batch is written, so a check after the work, on the link's thread, is enough. A failure is discarded like a result.

I missed that a live delivery stops at the first large batch, which may precede the new schema's first horizon. A new connection had excluded that by accident. The simulation found it.

## Exceptions

The office converts them with the relay's converter (`TableDiff`). It discards them only where the relay compares the table anyway. I had meant to remove the report's list of tables altogether. But a stub holds the hash of a whole row, and dropping the oversized or failing column creates no row version, so the row would have stayed parked until an audit. The report therefore lists tables with stubs.

## Many tables

I expected SQLite's reparsing of the schema to dominate. At 1,000 tables it was under 5% of the samples. Over a quarter was one `indexOf` in a loop, 17% a correlated subquery for triggers, and 12% a scan of `sqlite_schema` for each table's constraint names.

Office CPU seconds for one added column, `tools/benchmark tables` on 4 cores:

| Tables | 0a2237c | Lists indexed, two catalog reads, binding kept | Decoders lazy too |
|---|---|---|---|
| 100, SQLite | 0.39–0.57 | 0.18–0.28 | 0.18–0.26 |
| 3,000, SQLite | 197–208 (two rounds) | 2.6–4.6 | 1.6–2.4 |
| 3,000, PostgreSQL | not run | 2.6–5.2 | 1.3–1.9 |

A migration still reads the whole catalog twice, which is about a quarter of what remains. I did not make that incremental: a rename changes other tables' foreign keys, and a stale entry would skip a reference check.

## Large tables

CPU seconds for a table of 1.2 million rows in SQLite, one run each on a busy machine:

| Change | Before | After |
|---|---|---|
| Add or rename a column | 0.1 | 0.1 |
| Drop a column | 0.7–1.4 | 1.0–1.5 |
| Add an index | 0.9 | 0.9 |
| Add a nullable foreign key column | 3.6 | 0.7 |
| Add a foreign key to a filled column | 8.8 | 1.4 |

I expected to need the page merge for a dropped column or a new index. SQLite's own statements are cheap enough, and are unchanged. The expensive part was ours: a lookup of each row's parent from Java. One join now rules out orphans, and a column that was added as NULL needs none. Its index must still be built, or every delete of a parent would scan the table.

Local writers failed because 37 offices held their locks at once on 8 cores. With 1.9 million rows each, seconds until all are exact, and the longest wait of a local writer, whose timeout is 5 s:

| | 0a2237c | The join, 12 turns | Bulk strategy too | 6 turns |
|---|---|---|---|---|
| Drop a column | 27.7, timeout | 13.9, 4.8 | not comparable | 13.8, 2.1 |
| Add an index | 9.3, timeout | 9.5, 3.0 | 10.5, 3.3 | 10.8, 1.5 |
| Drop a key; 130,000 parents leave | 57.2, timeout | 22.8, timeout | 8.9, 0.7 | 8.9, 0.5 |
| Add it again | 80.0, timeout | 27.6, timeout | 15.2, 1.8 | 17.0, 0.8 |

Each column is one run. Except for the index, 0a2237c includes 16 to 33 s of the relays' copy. The third run reused its files, in which the dropped column took 5 s.

The rows of a migration still do not use the page merge, because a merge cannot share a transaction with DDL. PostgreSQL offices still check them one by one.
