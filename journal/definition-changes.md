# Definition changes without a rebuild

## Problem

Every change of the definition, even a rename, made each relay copy the source and each office compare every table.
[ledger.md](ledger.md) accepted that to avoid a second closure algorithm. Most migrations do not touch the key graph,
and so need none.

## Design

`Definition.hasSameGraph` is the only test. The change then joins the batch that already follows a TRUNCATE:

1. The feed pins a horizon, and copies the tables whose layout or fingerprint differs to a temporary file.
2. The store converts their images to the new layout, gives the graph its new column indexes, and evaluates the changed
   predicates. The copy is then applied as any other, and the ordinary closure finds the rows that move.
3. Each table records the horizon of its last layout. An office from before that is compared in that table, and gets the
   other tables' changes from the ledger. That covers any number of changes, and needs no state for an office.

| Rejected without being built | Why |
|---|---|
| Checkpoint, and reopen under the new definition | The least code, but a pause that follows the store's size: 5 s at 60 million rows |
| A layout version in each image | Every read pays for it, and the values of an added column still need a copy |
| Send the rows that differ from the converted image, with no comparison | Wrong. An office that missed the exclusion and return of a column keeps values that the relay has lost, so a change to NULL is never sent. `DefinitionChangeTest` has this case. |
| Apply the copy as it streams in | The next statement of a migration cancels the copy, and a half-applied batch needs a rebuild |

## Bugs

| Found by | Bug | Fix |
|---|---|---|
| Reading | Reordered rules kept the definition's id, but changed the order of the arrays that a restart read from the checkpoint. | The graph is built from a canonical order. |
| Reading | A new index made offices migrate, which discards their exceptions, with no comparison. Parked rows were missing and unreported until the next audit. | Tables with exceptions are compared in every migration. |
| Reading; no test reproduces it | A retry of a parked row between a migration's inspection and its commit outdated the inspection. | Retries wait for that commit. |
| `factories`, with no wrong state | Two type changes that each ended a copy, 14 s apart and with a complete copy between them, caused the warning "Capture is blocked". | A lost race counts as repeated only if the feed has not advanced. |

The simulation now changes columns and predicates, and 3,000 seeds pass. Of 300 seeds, 15 fail if altered tables are not
compared, and 2 if a rule that gains a predicate does not invalidate its rows.

## Two offices

`tools/benchmark breadth --rows 2000000 --keys integer`, in seconds, on one 8-core AMD EPYC machine. Before, each of these
was a rebuild and a reconciliation, and the rule change took 9.5–11.4 s. One run each at "Apply definition changes that keep
the key graph without a rebuild":

| | Predicate | Rename | Column in 5% of the rows | Column in 75% of the rows | New rule, which rebuilds |
|---|---|---|---|---|---|
| SQLite | 3.5 | 1.2 | 2.5 | 5.8 | 6.5 |
| PostgreSQL | 3.3 | 1.1 | 3.2 | 4.5 | 7.5 |

For the 1.5 million rows of the largest table, the relay took 1.6 s to copy, 0.6 s to convert and about 1.1 s to apply,
against 2.5 s for a whole rebuild. The copy has since become parallel, which was not timed alone. The conversion has one thread.

## Many offices

Two offices hid the costs for each office. With 1,500 under peak load, a column in a table of 150 rows an office stopped
some for over 28 s. This was reproduced by `fleet --rows 30000000 --office-stride 8 --scenarios peak`, with 187 offices on one
8-core machine, and the source and one relay on another. Seconds from sending the statement until `wait` returned, one run
each, of which 4 to 6 passed before the relay switched:

| | Catch-up from the log | "Catch up a partial reconciliation from the batches in memory" |
|---|---|---|
| A column with a default in `customer` | 32.0 | 23.2 |
| Its rename | 13.0 | 12.6 |
| A column in `product`, about 250,000 rows an office | 46.7 | 47.8 |

The catch-up from the log scanned the store once for each office, and left the office machine idle for about 9 s. Now that
machine's CPU is saturated throughout: about 0.3 core-seconds an office for the rename, 0.7 for `customer` and 1.7 for
`product`. An empty migration of 66 empty tables costs 0.2 to 0.3 of those. Both builds
already omit the count of every table's rows that each migration used to make; that was not timed alone.

On the wide fleet at 52241d7, with 1,500 offices and 50 million rows, the highest lag was 12.8 s for the column in `customer`,
5.5 s for its rename, and 209 and 282 s in two runs for a column in `product`. All verified offices were exact, but that is far
beyond P3's 60 s. The limit there is the relays, in two ways:

- **The first relay to finish its copy takes most offices.** In the second run the three relays used 0.5, 0.8 and 3.3 cores, and
  the offices 8 of their 192. An office that waits for its comparison does not return to its preferred relay.
- **A relay scans the table once for each office**, on three threads. In a profile of the same scan during audits, 37% of the
  relay's samples were in `SetStore.containsOffice`, since nearly every product has its own set.

Retrying the same relay for some seconds would spread the offices, but a relay that shuts down gives the same rejection, so it
needs a new reason in the protocol. One scan that computes the digests of all waiting offices would remove the second limit.
Neither was built.

## Not done

- A relay that was stopped during the change rebuilds, because its checkpoint has the old definition's id and not the definition.
- A new rule or foreign key still rebuilds, and compares all tables.
- A dropped or excluded column copies its table, although the converted images are already right.
- Each migration ends all sessions, and each office reads its whole catalog several times.
