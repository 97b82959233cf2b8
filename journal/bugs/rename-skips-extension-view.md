# A view that uses an application's module did not follow a rename

**Found by** an independent tester of SQLite offices (a model).

**Symptom.** A view joined `generate_series`. After the source renamed one of its columns, the view was invalid, and nothing said so.

**Cause.** SQLite edits only the views and triggers that it can resolve, and `writable_schema` makes it skip the others silently.

**Fix.** `RenameProbe` repeats the rename in a savepoint, with a stub for each missing table, and the office stores the resulting definitions.
Replacing the name in the text was rejected, because only SQLite's resolver knows which table an identifier belongs to.

**Test.** `SqliteExtensionMigrationTest.viewsAndTriggersThatUseAMissingModuleFollowRenames`.
