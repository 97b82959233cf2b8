# A dropped column showed its default in SQLite

**Found by** an independent tester of SQLite offices (a model).

**Symptom.** A view kept a dropped column of a table that the user had created. Later rows had the column's `DEFAULT` in place of NULL.

**Cause.** `SqliteTableDefinition.removeDefault` removed the clause only if no other constraint followed it.

**Fix.** It removes the clause at any position, with its constraint name, and leaves a foreign key's `SET DEFAULT`.

**Test.** `SqliteExtensionMigrationTest.droppedColumnThatAViewKeepsLosesItsDefault`.
