# A migration escaped `max_removal_percent`

An independent tester of the rules (a model) swapped in a table with a new key and 1 of 100 rows. The office lost 99 rows under a limit of 50%.

An office that cannot compute a table's new key reports the table as empty, so the plan has no deletes to count. A table that leaves the schema,
because it or the foreign key that reaches it is dropped, has none either, and a dropped table also lost its limit in the next compilation.

The office now appends the row counts of such tables to its comparison answers (`DiscardedRows`), and the gate adds them to the deletes. If a table
with a limit is missing from the schema, a migration starts with a comparison of one table, only to get these counts. Limits last until the next `init`.

Rejected: row counts by table in every report, which the office would have to maintain on all its write paths; and a check at the office, which would
need its own way to pause and to be exempted.

Cost: one `count(*)` of each such table, and the comparison of the schema's first table in each migration until the stale limit is removed.

Test: `RemovalLimitTest.limitCountsRowsThatAMigrationDiscards`.
