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
| Send the rows that differ from the converted image, with no comparison | Wrong. An office that missed the exclusion and return of a column keeps values that the relay has lost, so a change to NULL is never sent. `DefinitionChangeTest` has this case. It was [built later](#without-a-comparison), with a comparison for such offices only. |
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

## Without a comparison

Removing those two limits would still leave the offices' 1.7 core-seconds each. Measuring more statements also found two worse
cases on one office machine: 309 s for a column with a default, and 160 s for a new rule. So the usual changes now need no
comparison, and [reconciliation.md](reconciliation.md#a-scan-shared-between-offices) makes the others cheaper for the relay.

| Commit | Mechanism |
|---|---|
| A. "Keep offices on their relay through a definition change" | A new rejection reason. The relay holds the next connection until it is ready. |
| B. "Catch up across added and dropped columns without a comparison" | An office's migration equals the relay's conversion unless it missed both a removal and an addition. Both fill an added column with the constant in `attmissingval`, so neither sends nor rewrites a row. The copy that follows corrects any other row. |
| C. "Share table scans between the comparisons of offices" | |
| D. "Catch up across a rebuild from the difference between the two stores" | The old store's keys, hashes and office sets go to a file, which is compared with the new store once. |
| E. "Keep a column's values when its type widens" | Such a column counts as kept. |
| F. "Write a migration's updates in bulk if they change no reference" | A migration used to read back and check every row. |
| G. "Convert and replace a table on all processors" | |

Seconds from sending the statement until `wait` returned for all 187 offices, with the command and machines above, under
continuing peak load. Each figure is one run. The builds ran one after another, contain unrelated commits too, and the load grew
the source from 30 to 36 million rows. In the column A–G the offices had just restarted, so audits were still due.

| Change | Before | A–C | A–G | "Lock the summary's file for the recent batches too" | Gain from |
|---|---|---|---|---|---|
| Add a column to `product` | 38.3 | 13.3 | 11.2 | 8.9, 9.7 | B |
| The same with a constant default | 308.7 | 15.9 | | 10.9 | B |
| The same with `random()` as its default | | 290.3 | 56.1 | | F |
| Drop a column of `product` | | 28.3 | | 21.3 | |
| `text` to `varchar` in `product` | 43.3 | 49.8 | 10.0 | | E |
| Rename a column of `product` | 8.5 | | | 10.2 | |
| Add a column to `price` (9 million rows) | 58.9 | 28.5 | 17.0 | 14.3 | B, G |
| The same with a constant default | | 31.2 | | 15.6 | G |
| Drop a column of `price` | | | | 24.5 | |
| `text` to `varchar(9)` in `price`, which compares | | | 76.5 | | |
| A new rule | 160.4 | 105.9 | 76.9 | 54.6 | C, D |
| A new foreign key column in `customer` | | 95.6 | 61.2 | 46.9 | D |

The last column is inferred from which commit touches the case; only C was timed against its parent alone. With one relay, A
cannot show. Statements took up to 4.3 s, mostly waiting for their locks, except 25.4 s for `varchar(9)`. After the last run's
ten changes, 50 offices were compared with SQL and were exact.

- Of the new rule's 54.6 s, 33 passed before the relay was ready. D itself costs 9 of those: 4 to summarize and 5 to compare.
  With one set of tasks for each table it cost 15. Offices that each have their own machine may gain less than that.
- `random()` rewrites about 40 million rows on the office machine, whose CPU was saturated. SQLite also rewrites a table to drop a column.
- A rename, at 8 to 10 s, is now the floor of every change.

| Rejected without being built | Why |
|---|---|
| Keep the old store open during a rebuild | Twice the memory and disk |
| Take an added column's value from the first copied row | That row is outside most slices |
| A chunk that sets a column in all rows | It rewrites the table, and a local constraint would refuse the whole statement |

### With 1,500 offices

`--scenarios schema-changes` ran on the fleet at 75cb22c and on the wide fleet at 851bf39;
[performance.md](../docs/performance.md#schema-changes-with-many-offices) has the times. The column in `product` fell from
209–282 s to 7.7 s, and the three relays used equal CPU.

The change of type still takes 69 s on the fleet. Its relays were over half idle meanwhile, and its office machines not at all: first
hashing, then writing up to 750 MiB/s. Three times the machines need 35 s for larger slices. A new foreign key is bound by the
rebuild, whose copy takes twice as long at peak load as without it.

### Bugs

The simulation found none of these. Its offices have no exceptions, and it neither renames columns nor adds tables.

| Found by | Bug | Fix |
|---|---|---|
| A review's fuzz test | An office that missed `ADD c`, `DROP b` and `RENAME c TO b` matched by name and kept the values of `b`. Only a removal *before* an addition had led to a comparison. The same held for a column that a rebuild appended. | Either order leads to one. |
| The fuzz test, and the promise audit | An office reports the tables with exceptions as indexes in its old schema. After a rebuild that moved them, the wrong tables were compared, and parked and held rows were lost. | The relay maps the indexes. |
| The promise audit | The catalog keeps a column's first default after `DROP DEFAULT`, when it may be the data of one office. Every office received it. | Such a value is used only if it is 0, 1, a boolean or empty. |
| The design review | A column whose default was `now()` kept the fast path, although that default may have replaced a constant. | Its rows are sent as updates, like those of `random()`. |
| The benchmark | One task wrote to the summary's file without its lock. The checksum failed, and all offices were compared: 114 s. | The lock |
| Reading | A SQLite column that a view kept from being dropped retained its default, so new rows had values that blocked its return. | The default is removed. |

### Planted bugs

| Broken on purpose | Fails |
|---|---|
| No comparison after a missed removal and addition | 4 of 4 seeds of `MissedColumnChangesTest`. It was written because 80 seeds of the simulation passed. |
| No comparison after a changed initial value | 2 of those 4 seeds, and none of the 80 |
| Earlier batches are read in the new layout | 8 of 80 seeds of the simulation |
| The store comparison ignores hashes; keeps the old slots | 12; 9 |
| A catch-up across a rebuild ignores the office's horizon; repeats keys | 30; 9 |
| A narrowing keeps values; a rebuild ignores initial values; references are written in bulk; the default stays; a local column is not filled; the office leaves its relay | Planted together, and the six system tests for these cases all failed |

## Not done

- A relay that was stopped during the change rebuilds, because its checkpoint has the old definition's id and not the definition.
  It has no old store to compare with, and neither has a relay with an empty disk, so their offices are compared in all tables.
- An added or dropped column copies its table, although the converted images are usually right.
- Each migration ends all sessions, and each office reads its whole catalog several times.
- The default of an enum or another user-defined type is sent as an update of each row.
