# Refusals inside a migration

## Problem

A migration wrote rows by three paths of its own, and none could park a row:

| Path | Failure |
|---|---|
| Evicting the orphans of a new foreign key | One undeletable row failed every delivery, so a lost price list stayed visible. A deletable one lost its local values. |
| One `DELETE` for a table that is no longer replicated | One refusing trigger failed every delivery. Rows that stayed were not reported. |
| One cast for a retyped column | If one value failed, or SQLite had no cast, the column became NULL. Rows that the relay did not replace kept that NULL. |

`RandomMigrationTest` fails on 192 of 200 seeds at 0a2237c. By first failure: 115 lose the local value of a returning row, 26 have
a wrong exception list, 20 stop at a view on a retyped column, 13 at a refusing trigger, 10 at an undeletable orphan, 5 hold
a false NULL, 2 stop when a table returns with a renamed column, and 1 (seed 140) loses the local value of a row that never left the slice.

## Removed tables

| Option | Verdict |
|---|---|
| Delete row by row, and log what stays | Nothing retries or reports those rows. |
| A second exception table for former tables | A second retry, report and reference check |
| Append the table to the office's own copy of the schema | Chosen. Its deletes are ordinary changes, and it is migrated like any table when it returns. |

The first design generated the deletes again whenever the catalog changed. That would delete rows that the user has since added to
the table, so they are generated once, and their exceptions survive later migrations. A table with no trigger, rule or local
foreign key cannot refuse a delete, and is still emptied by one statement.

## Orphans

Deleting all orphans and their descendants as ordinary changes is simplest. But one local reference to one price would then keep
its product and still remove the product's other prices, which are in the slice and have their parent. So the group is tried in
a savepoint, and repeated without the rows that were blocked. An orphan that stays is held with the version that it has.
A retry skipped changes equal to the stored row, and now checks their parents.

## Conversions

The relay's difference is computed from a read-only inspection, which cannot create the function that converts single values in
PostgreSQL. Reporting NULL there is wrong: a row whose new value is NULL would not be sent, and would keep its converted old value.
The inspection reports a marker instead, so every row is sent, and the conversion only matters for rows that stay behind.

Converting by `UPDATE` through the refusal mechanism was rejected: the trigger that parks a row would refuse its conversion too.
Conversion and clearing are part of the DDL, fire no trigger and override CHECK constraints.

## What the random test found in the new code

- A new exception took the id of one that the migration had kept, and its row was then neither stored nor reported.
- A row that was held in the same group that deleted its parent was queued again, and never saved (seed 88).
- Saved local values were restored by `UPDATE`, which a local trigger refused on 8 of 24 seeds. They are now part of the `INSERT`.

## Not solved

When the key moves to a column whose values the office lacks, no stored row has a key, so none can be parked or retained.
A local child or a refused delete still stops deliveries there.
