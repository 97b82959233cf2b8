# A write to a new column was lost in a table with a virtual column

**Found by** an independent tester of capture (a model). A `REPEATABLE READ` writer began before `ADD COLUMN` and then wrote the
column. If both committed between two horizons, offices got the column's initial value.

**Cause.** `capture_3` lists the columns in the writer's snapshot. It compared each listed column with the current catalog, which
cannot show one that is not listed. The relay took the short record for one from before the addition.

**Fix.** The trigger's query has a `UNION` of the real row with as many NULLs as the snapshot has columns. It fails if the counts
differ, and the record then has no image, so relays copy the partition. Probing the next column number would miss a column that was
added after a dropped one. `row_to_json` would run users' casts as the trigger's owner.

**Cost.** One more subquery to plan for each write to a table with a virtual column; not measured.

**Test.** `VirtualColumnCaptureTest.writerWithOldSnapshotRecordsAddedColumn`. CI skipped every test that needs PostgreSQL 18, and now runs them.
