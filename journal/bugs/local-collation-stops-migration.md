# An application's collation stopped migrations in SQLite

**Found by** an independent tester of SQLite offices (a model).

**Symptom.** With such a collation on a local column, or even in an unrelated table's index, a change of type or a new foreign key failed
every delivery.

**Cause.** The office's connection lacks the collation, and compiled definitions that name it.

**Fix.** `PlaceholderCollations` defines the missing names during DDL. It fails the statement if SQLite compares values with one, because an
index in a guessed order would be corrupt for the application.

**Test.** `SqliteExtensionMigrationTest.migratesDespiteACollationOrModuleOfTheApplication`.
