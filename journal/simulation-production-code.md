# The simulation runs the production feed and apply

The [first simulation](simulation.md) had its own change feed, its own choice of relay and an office database in memory. It
found none of the bugs in [definition-changes.md](definition-changes.md), because its offices refused nothing and its source
neither renamed columns nor added tables.

## Design

| Part | Now | Rejected without being built |
|---|---|---|
| Feed | `ChangeFeed`, `FeedCursor` and `Preparation`, over `ModelFeedSource`. Any call may fail, and the catalog may change between two calls. | Real PostgreSQL, which no seed replays. `DdlFuzzTest` covers that side of the interface. |
| Failover | `RelaySelector`, which took all decisions out of `ConnectionLoop` | Running the blocking loop as a coroutine, which needs a fake socket and a thread for each office |
| Office | A SQLite file, written through SQL or page merges. The checker reads it with plain SQL after each delivery and retry. | Keeping the model as a fast mode: a second copy to maintain |
| Source | Fixed random base tables, of which each catalog is a projection. A definition's id is a hash of its content, so an undone change returns to the same id. | |

The feed hides an exception of its sink behind a rebuild, and a session hides one behind a reconnect. Either fails a seed unless
a disk was damaged. So does a session that a definition change ends.

A seed takes about 1.3 core-seconds, so the suite ran 60 instead of 300. Six rare coverage points were required only of runs
with 500 seeds or more. [Both are undone](restored-checks.md). Time windows, keyless tables, pauses and PostgreSQL offices are not simulated.

## Bugs

| Failing seeds | Bug | Fix |
|---|---|---|
| 8 of 600 | After a rename or a changed initial value, a delivery under the new schema could end at a horizon before the change. | It ends no earlier than the head at which the schema was sent. |
| 1 of 1,200 | A relay started from a checkpoint of an earlier definition, and the source was restored during the preparation. The relay then served the abandoned history (P6). | It is not confirmed before its first batch, which verifies its start. |
| 2 of 1,200 | `ledger` listed rows of a table that was added after the office's position. | Such tables are skipped. |
| 1 of 1,200 | A checkpoint after a preparation had found damage threw an exception. | None is written. |
| 2 of 4,000 | An office that was created while a new table was pending never got that table's rows (P3, P4). No audit would have repaired it. | New offices are resolved in pending tables too. |
| 1 of 10,000 | The source was restored to a horizon between a relay's and that of its copy of a new table. The relay compared only horizon numbers, and activated the abandoned rows. | The copy must end at the activation's position. |
| 1 of 10,000 | A migration edited `sqlite_schema` and was rolled back. Local DDL then reached the same schema version, so the office kept the abandoned schema. In `MigrationRollbackTest` that corrupts the file. | The schema is reloaded after a rollback. |
| 1 of 10,000 | The offices table became replicated and took the name of a removed table. The store already had it, so it was not compared, and a dark office kept the other table's rows. | It counts as a new table. |

The bug with the new office was rare because nearly all offices existed at the first horizon. Now 30% of the seeds start without half of them.

Most early failures were wrong guesses in the checker. A held row may have an older pending version, or the first of two versions
in a resumed transfer. A declared parent may appear only in a transfer's appended part. A table that returns keeps its refused
deletes, and one that takes another's name inherits its rows. An erasure ends an open audit with an error and a reconnect,
which the checker accepted. [That was a bug](bugs/erasure-fails-audit.md).

## Runs

Seeds 0 to 9,999 ran at "Reload SQLite's schema after a rollback", in under seven minutes on 40 cores, and 25 failed. One was the last
bug above. The others were errors of the checker: 21 after a restore had undone an acceptance, and 3 with rows that a removed table
retained. Those 25 pass after the fixes; the whole range was not run again.

## Planted bugs

Each was planted alone. The first seven are the bugs of [definition-changes.md](definition-changes.md), or their equivalents in
today's code.

| Bug | Failing seeds of 300 |
|---|---|
| No comparison after a missed addition and a later removal | 0; 2 of the 4 seeds of `MissedColumnChangesTest`, with a generator that also replaces columns by a copy |
| No comparison after a changed initial value | 0; 1 of those 4 seeds |
| The exceptions of a table whose index changes are lost | 42 |
| A changed unique key discards exceptions, with no comparison | 6 |
| A rule's stored mask is identified by its line, not its predicate | 59 |
| Earlier batches are delivered under the new layout | 85 |
| A retry runs between a migration's inspection and its commit | 0. It was not shown to be a bug now that exceptions survive most migrations. |
| Any change of type keeps values | 38 |
| A definition change ends sessions | 278 |
| A new table is not compared | 34 |
| The activation omits the staged changes of a new table | 23 |
| A new foreign key evicts no orphan | 13 |

The leak of a dropped default and the `now()` default are in the catalog reader, which the simulation does not run.
