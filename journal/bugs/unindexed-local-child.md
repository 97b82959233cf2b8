# An unindexed local foreign key stalled removals for minutes

**Found by** an independent tester of offices (a model).

**Symptom.** With 200,000 rows in the manual's `note` table, the removal of 15,000 customers had not finished after 300 s, in SQLite and in
PostgreSQL.

**Cause.** The office's lookup and the database's own check each scanned the child table for every removed row.

**Fix.** `ChildIndexes` multiplies a delivery's removals by the child's rows. Above 20 million, the office creates an index in a transaction of
its own. One lookup for a whole batch would have left the database's check. An index for the one delivery would need an exclusive lock to
drop in PostgreSQL, and retries need it too. Costs: the index; a catalog query for each delivery of 16 rows or more; and an office with such
a key, unindexed, receives a delivery completely before it applies it.

A reviewer (a model) noticed that a permanent index prevents an application's `DROP COLUMN` in SQLite. A SQLite office therefore drops it after
the delivery or retry pass.

**Limit.** PostgreSQL lets only a table's owner index it, and only between the transactions that write to it. After 2 s the office logs the
statement in a warning, and delivers without the index. That stays open: PostgreSQL's own trigger queries the child once for each removed row, and only a
superuser can disable it.

A SQLite office builds the index again in each retry pass with that many retained rows. For a million child rows that takes 0.8 s of CPU time, about as long as the
20 scans from which on it is built.

**Test.** `UnindexedChildTest`, whose `doesNotScanAnotherRolesTableForEachRemoval` is expected to fail.
