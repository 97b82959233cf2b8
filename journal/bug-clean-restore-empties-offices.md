# A restore with `--clean` removed a table from the offices

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `pg_restore --clean` dropped the foreign keys and then waited for a lock. The running relay took that for a migration, and
offices lost a referenced table with the only copy of its lost changes, before `accept-history --dry-run` could list them.

**Cause.** The restore drops one object in each transaction, and nothing distinguished its catalogs from those of a migration.

**Fix.** `init` creates an inert policy in the schema `slicerelay` (`RestoreMarker`). `pg_dump` orders policies after foreign keys, so
`--clean` drops the marker before any key, trigger or table. No catalog state is recorded while it is missing. `accept-history` and `init`
create it again.

Rejected: requiring `init --allow-removal` after a dropped foreign key, which ends the promise that its rows leave, and does not protect the
rows of a table that stays. Looking for a `pg_restore` session, waiting locks or a falling number of constraints, each of which misses a slow,
killed or plain-text restore.

**Cost.** A dump that was taken before this version's `init`, or a restore without the schema `slicerelay`, does not drop the marker first.

**Test.** `PendingChangeGuardTest.cleanRestoreRemovesNothingBeforeAcceptHistory` and `initEndsAbandonedRestore`.
