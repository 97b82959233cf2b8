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
- A dropped key stays pending while the removal of another object waits for a lock. That covers a script under `psql`, which otherwise reaches the primary keys, whose loss
  pauses delivery.

An independent tester of the core (a model) let such a restore complete, which rewound the offices silently. A catalog in which every captured table is
another relation now needs `accept-history` or `init` (`restoreOfAllTablesAwaitsAcceptHistory`).

The next such tester (a model) captured one table that was newer than the dump, so that not every table was replaced. The offices table and more than half of all
captured tables now suffice (`completedRestoreThatLeavesNewerTableNeedsAcceptance`). A restore
of fewer tables is a change like any other. Comparing object ids to find the newer tables was rejected, because any earlier swap upsets their order.

That first also stopped a migration that swapped as many tables, as another independent tester (a model) showed. Tables whose row types one transaction has altered, as a
rename does, now count as swapped (`swapOfMostTablesNeedsNoAcceptance`). A restore in one transaction that changes their owner leaves the same catalog, and stays open
(`singleTransactionRestoreThatChangesOwnersIsTakenForSwap`).

**Interrupted restores.** A restore that failed at a primary key, because a newer table references it, was too short for any relay to see its session. But it had
dropped the capture triggers, which no migration does. A table that has lost both its foreign keys and its trigger is now evidence by itself. So is `psql` waiting
at a statement in the exact form of `pg_dump`, which is where an operator interrupts a script.

**Still open.** A restore that ends between the first foreign key and the first trigger, before any relay has seen its session, is statement for statement a migration
that drops foreign keys. A marker policy on each user table would show it in new dumps of one schema. That was not built: it changes users' schemas, needs an
exclusive lock on each table, and is missing from every existing dump. An event trigger needs a superuser, and sees the same statements from `psql` in both cases.
A delay does not help, because an abandoned restore lasts. Any rule that keeps these tables also keeps them after that migration, whose rows must leave without a command.

**Tests.** `PendingChangeGuardTest.cleanRestoreRemovesNothingBeforeAcceptHistory`, the tests after it, and `RestoreDetectionTest`.
