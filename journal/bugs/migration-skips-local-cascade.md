# A migration in SQLite skipped a local cascade

**Found by** an independent tester of offices (a model).

**Symptom.** A local trigger deleted a row of a local table during a delivery that also changed the schema. Its `ON DELETE CASCADE`
children stayed as orphans.

**Cause.** A migration has foreign keys off, because it may rebuild a table by dropping it. SQLite ignores `PRAGMA foreign_keys` inside a
transaction, and the migration and its rows must commit together.

**Fix.** `ForeignKeyActions` runs the actions and checks of the foreign keys to local tables through temporary triggers.
A [later fix](migration-checks-local-key-early.md) deferred their checks.

**Remaining.** A cascade around a cycle of several tables makes one round. If that leaves an orphan, the row is parked until the next retry.

**Test.** `SqliteExtensionMigrationTest.localTriggerCascadesDuringAMigration` and `localTriggerLeavesNoOrphanDuringAMigration`.
