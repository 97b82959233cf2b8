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

**Dumps without the marker.** A later independent tester of the operator's tools (a model) lost the table again with a dump from before the upgrade. A dump
of one schema lacks the marker too. Triggers are no evidence, because the restore drops them after the foreign keys. Two of the rejected signals now
cover these dumps:

- A followed key that is lost while `pg_restore` is connected pauses delivery until the keys are back or `init` confirms. The source records this, so it
  outlasts a killed restore, and a routine restore of some tables needs no command.
- A dropped key stays pending while any DDL waits for a lock. That covers a script under `psql`, which otherwise reaches the primary keys, whose loss
  pauses delivery.

An independent tester of the core (a model) let such a restore complete, which rewound the offices silently. A catalog in which every captured table is
another relation now needs `accept-history` or `init` (`restoreOfAllTablesAwaitsAcceptHistory`).

**Still open.** Such a script that is killed or suspended between the foreign keys and the primary keys is, statement for statement, a migration that
drops foreign keys. So is a `pg_restore` that is killed there while no relay runs.

**Cost.** A migration that drops a followed key during an unrelated `pg_restore` needs `init`.

**Test.** `PendingChangeGuardTest.cleanRestoreRemovesNothingBeforeAcceptHistory` and the three tests after it.
