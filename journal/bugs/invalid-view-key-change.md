# An invalid view stopped a SQLite office at a change of key

**Found by** an independent tester (a model), who reviewed the fixes of keys. A view named a dropped table, and the source renumbered another table's key.
The office failed with "has no column id_retired_retired".

**Cause.** SQLite drops no column while a view is invalid, so the office sets it to NULL. It looked the column up in the catalog from before the migration,
although it had renamed it since. The office could also cause an invalid view itself, by renaming an index that `INDEXED BY` names.

**Fix.** `TableMigration.clearColumn` reads the current catalog, and `RelationRename` edits `INDEXED BY` in views and triggers.
Dropping the column under `writable_schema` was rejected, because that also hides the errors of objects that use the column.

**Tests.** `KeyChangeTest.invalidViewDoesNotStopARenumbering` and `LocalNameTest.renamesAViewAndAnIndex`.
