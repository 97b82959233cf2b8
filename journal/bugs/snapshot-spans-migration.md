# A snapshot that spans a migration sees old rows under the new schema

**Found by** an independent review of the promises (a model), as a documented exception. It is still open.

**Symptom.** A `REPEATABLE READ` transaction sees an added table as empty, and an added column with its initial value.

**Cause.** PostgreSQL reads the catalog at its latest state, and rows at the transaction's snapshot. The source behaves in the same way.

**Options.** Waiting for older snapshots was rejected on paper. It cannot end, because a reader takes its snapshot before it waits for the
migration's table lock. Reloading every table with `COPY FREEZE` shows such a reader the new rows, but makes each added column rewrite the
whole slice, and changes rows under a snapshot. A reader that starts with `LOCK TABLE` is not affected.

The reload was implemented for added tables and columns, and the expected failure passed. But it locks every table, so one reader or writer of
an unchanged table stopped the delivery: `PostgresMigrationTest.doesNotWaitForReaderOfUnchangedTable` and
`migratesDespiteALongWriterOfAnUnchangedTable` failed. It was undone. Reloading only the changed table would show new rows beside old parents.

**Test.** `OpenMigrationIssuesTest.openSnapshotSeesAnAddedColumnWithItsValues`, an expected failure.
