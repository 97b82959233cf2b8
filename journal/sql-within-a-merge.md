# Running SQL on a merge's uncommitted pages

A page merge could not share a transaction with SQL. So one trigger, computed index or refused row sent a whole move through SQL, under the
write lock. [SQL within a page merge](../docs/internals/merge-remainder.md) describes the result.

All figures are CPU seconds until the commit, for an office with 4.7 million rows that gains and loses 483,000: 300,000 prices and their
products. The machine was shared, at a load average of 25 to 50. A plain merge took 0.8 to 1.2 s, depending on that load.

| Local object | Before: gains; losses | After: second gain; losses | First gain after a start | Longest wait of a local write |
|---|---|---|---|---|
| None | 0.9; 0.8–0.9 | 1.2; 1.1–1.2 | 2.8 | 0.20 s |
| An insert trigger on `price` | 36–37; merged | 2.4; 1.2 | 3.9 | 0.34 s |
| FTS5 on `product` | 33–49; 14–18 | 3.7; 3.6–4.0 | 4.7 | 0.46 s |
| An expression index | 19–20; 14–20 | 2.1; 1.9 | 3.2 | 0.09 s |
| A partial index | 14–16; 10–13 | 1.5; 1.2–1.4 | 2.8 | 0.13 s |
| One parked row | 15–17; 17–19 | 1.5; 1.2–1.3 | 3.3 | 0.11 s |

Each build made two gains and two losses, an hour apart and not alternately. The later runs had a writer that commits every 5 ms, and none of
its writes failed. With FTS5 it waits while 30 MB of the index's pages go through the WAL. A trigger or an index adds up to 7 MiB to the peak of 95 MiB.

The aim was twice a plain merge, plus the object's cost in one `INSERT … SELECT`. With SQLite 3.40, that cost was 0.4 s for the trigger, 1.0 s for
FTS5, 1.1 to 1.2 s for the expression index and nothing measurable for the partial one. FTS5 misses the aim by 0.2 to 0.8 s, and the others meet it
once the code is compiled. FTS5 also writes 150 MB of temporary files, since each of its pages is journaled and passes through the overlay.
The host's speed varied twofold within minutes, so these ratios are rough.

The partial index of that table matched no row. [The manual](../docs/performance.md#what-a-move-costs-one-office) has a later series, with one that does. In it, the
median plain merge took 1.5 s for a gain and 1.2 s for a loss, so the aim for FTS5 was 3.8 s and 3.2 s. Its medians were 3.8 s and 3.6 s. A profile of six moves shows what remains:

| Part of an FTS5 move | Seconds |
|---|---|
| SQLite's own work for the index | 0.9 |
| Its system calls, for the rollback and statement journals: 130 to 160 MB in writes of at most a page | 0.3 |
| Committing 25 to 34 MB through the WAL, under the write lock | 0.1 |

The journals could be buffered in the VFS. The WAL's pages are mostly those of the table `_docsize`, of which scattered keys change nearly every leaf. SQLite changes a page in place, so
writing them before the lock would mean moving each b-tree's pages to new numbers. Neither is built.

## Applications that write meanwhile

A till inserted a sale every 5 ms, with an indexed foreign key to `product`, and 170 of the leaving products had sales. Each figure is one run.

| Loss of 483,000 rows | Before: CPU; longest wait; failed writes | After |
|---|---|---|
| A delete trigger that writes a replicated table | 56 s; over 5 s; 5 | 28 s; 0.34 s; 0 |
| FTS5 | 5.1 s; 2.3 s; 0 | 3.0 s; 0.13 s; 0 |

The remainder had read the index of the sales, so every sale invalidated it, and it ran again under the lock.

| Option | Outcome |
|---|---|
| Repeat it without the lock | Built, for up to two more runs. It helps only with an occasional writer. |
| **Check new children against the result** | Chosen. It is exact if no trigger can read that table, which `EXPLAIN` shows. |
| Replay the application's rows onto the overlay | Rejected without a build. A trigger that refuses a row because of a local table would miss a row written meanwhile. |
| Never take the lock for long | Rejected. A busy till could then keep removals from ever arriving. |

So a till that keeps selling the rows that leave, or writes what the triggers use, still gets the lock. That is a known issue.

The remainder's new pages now come from space that no snapshot uses, and are written before the lock. With a trigger that fills a column of its own table, the WAL fell from 109 to 77 MB, and
the longest wait from 0.53 to 0.33 s. The wrong guess was that this would cover FTS5, whose WAL fell only from 30 to 25 MB. Appending those pages would have been simpler, but the file
would then grow with every move.

## Many refused rows

A trigger that refused 300,000 inserts cost 29 s of CPU. The merge first replays triggers, and gives the table up after 32,768 refusals.

| Part, from two profiles | Before | After |
|---|---|---|
| The replay. Each refusal rolled back to a savepoint, which makes SQLite parse the schema again after DDL in the transaction. | 8.6 s | 0.9 s |
| Extracting SQLite's message with a regular expression, also in the following retry | 5.9 s | 0.6 s |
| Saving the exceptions. A hash for each was written by a statement of its own. | 4.6 s | 3.8 s |
| Storing the pending changes. Avoiding their statement journal gained nothing measurable. | 5.2 s | 5.5 s |
| The whole delivery | 29 s | 17 s |

The same inserts into the pending tables take 3.5 s in bare SQLite on that machine. About 4 s are the refused statements, of which the driver's exceptions are a large part. So this design
cannot get below about 10 s there.

## How SQL can see the merged pages

| Option | Outcome |
|---|---|
| Reimplement refusals in the merge, and recognize common triggers | Rejected without a build. It is a second copy of the logic that parks, holds and retains, and it guesses. |
| Commit the merge with the doubtful rows as exceptions, and retry them at once | A reader would see part of a source transaction. |
| Write the pages through `sqlite_dbpage`, in an ordinary transaction | The driver is built without it. |
| Commit the new b-trees under hidden names, and swap the roots in SQL | The two versions share pages, so `integrity_check` fails in between. |
| Open the file under a second name, with a private WAL | Closing that descriptor releases the process's POSIX locks, and a checkpoint would write the real file. |
| Copy the file | It costs the size of the database, not that of the change. |
| **A VFS in Java** | Chosen. The driver exports no C function, so the VFS is linked into SQLite's list by hand, after a check that cannot crash. |

The first design ran the remainder under the write lock. That blocks applications for the whole of a full-text index's work, so it now runs
optimistically, and is validated by the pages that it has read. The free list would make every such run conflict, and therefore it has its own.

## Refused rows

| Option | Outcome |
|---|---|
| Merge again without the refused rows | Each level of references costs another merge. A retained product keeps its brand, which takes three. |
| Decide during the merge | Inserts need parents first and deletes children first, but the merge visits each b-tree once. |
| **Merge everything, and revert** | Chosen. Its cost follows the number of refused rows, and the merge's loops do not change. |

With one parked price, a loss first took 2.3 s and a gain 2.0 s. Formatting the label of each row, to look it up among the exceptions, was most of
the former. Inserting all rows into a table with the real `CHECK` was most of the latter. A filter on the first key column and one query with the
constraints' expressions made that 1.2 s and 1.5 s.

The differential test found two things that the design had missed:

- A child is held while its parent's *update* is parked, although the parent exists. The transaction now looks for such merged rows at its end.
- The SQL path parked a row that its saved local value made valid, because it probed the insert without that value. The merge was right.

It also showed what SQL alone does not define. If several rows want one unique value that the delivery frees, the order of attempts picks the
winner. And a trigger that counts another table can see deletes that SQL has postponed to a group. The test no longer draws those two cases.

## Triggers

A view with `INSTEAD OF` triggers would have saved storing each row in a temporary table, but it has no `BEFORE` and `AFTER`, and no rowid.

The first plan was to detect what a trigger reads by watching the root pages in the VFS. A page that the transaction has changed stays in
SQLite's cache, so that proves nothing. `EXPLAIN` lists the b-trees of all nested programs, and only external content needs a rule of its own.

Deletes are replayed in key order, because FTS5 flushes whenever its rowids descend. Losing a list of the first load took 5.7 s before and 5.2 s
after that change, one run each, which is within the noise.

A trigger that writes its own table still costs that table its merge: 21 to 25 s for 183,000 products, against 35 to 41 s before, and without the
write lock. That profile is flat. Each row reads and writes random index leaves, and each of those is an upcall.

## The statement journal

Once a statement's journal has spilled to a file, all later ones go there. In memory, the end of each statement walks the pages of all open
savepoints, which made batches of 4,096 rows quadratic. With an insert trigger on `price`, and the merge turned off:

| Journal | Written to it | Gain |
|---|---|---|
| In a file | 3.0 GB | 36–37 s |
| In memory, with savepoints of 4,096 rows (an earlier experiment, on another machine) | none | 196 s |
| **In memory, with savepoints of 64 rows** | none | 27 s, one run |

Keeping every savepoint below SQLite's spill threshold would need no setting, but one split of four b-trees exceeds it with pages of 4 KiB.

## Schema changes

Only a change that adds tables or columns merges. Adopting the pages of an arbitrary migration was considered, but the merge's own queries
use the old names, and a change of key needs the delivery's rows. The rolled-back migration of a first load already gave the rest.
A gain that also adds a column took 1.3 s.
