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

**Why no fix exists.** The reader's snapshot is older than the migration, and the catalog that it reads is newer. The office can change only the rows or
the time of its commit:

- Rows that the old snapshot sees must be frozen. Freezing some tables shows a mixture of two states, and freezing all is the reload above.
- The commit cannot wait for all older snapshots, because a reader that is blocked by the migration's lock has one.
- Failing the reader needs code that runs in its query. Only a row security policy does, which an application's superuser bypasses, and which
  would replace the application's own choice of row security. It was not built.

**Test.** `OpenMigrationIssuesTest.openSnapshotSeesAnAddedColumnWithItsValues`, an expected failure.
