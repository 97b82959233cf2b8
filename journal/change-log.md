# Telling applications which rows have changed

## Problem

An application that keeps a search index or a cache needed a trigger on each replicated table, and a trigger cost a move 8 to 24 times the CPU.
The replacement must be exact in the delivery's transaction on every path, bounded, and add at most a fifth to a move.

## Options

Only the chosen design was built. The others were compared by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Where keys come from | Triggers that the office creates: they are the cost to avoid. The chunks alone: they include refused rows, and lack retries. | The one class that writes rows through SQL reports each successful write, and forgets it with its savepoint. A page merge takes the chunks, because it applies all rows that it does not pass to SQL. |
| A direct write that affects only some rows | Logging all of them, which announces refused rows | The transaction is repeated on the checked path |
| Ids | `AUTOINCREMENT` or a sequence: a further page in each live delivery, and a further table in each merge. A plain rowid: it falls when the application empties the table. | The count of commits times a million, plus an index |
| The bound | Counting the table in each delivery | An upper bound in memory, and a count only when that reaches the limit |
| Renames | Names alone: the unit file of a thousand branches would silently stop logging | A stored binding of each name to its table's id, which also reveals a run without the option |

## Cost

An office of 4.7 million rows in SQLite, with and without `--change-log price,product`, alternately. Figures are CPU seconds of the office until its
commit. The machine was shared, and its host took up to 40% of the processors.

| Delivery | Without | With |
|---|---|---|
| Gain of 483,000 rows, two `reload` entries | 0.80, 1.00, 0.98 | 1.05, 1.05, 0.99 |
| Its loss | 1.00, 1.01, 0.93 | 0.94, 1.00, 0.98 |
| Gain of 72,000 rows with an entry for each, first version | 0.62, 0.59, 0.60, 0.54 | 1.20, 1.27, 1.14, 1.26 |
| The same, with entries formatted while they are written | 0.87, 0.46, 0.46 | 0.96, 0.77, 0.44 |
| Its loss | 0.63, 0.37, 0.40 | 0.78, 0.59, 0.83 |

A move exceeds the limit, so it costs one pass over the chunks' headers. The worst case is a delivery just below the limit. The wrong guess was that
72,000 small objects would not matter: with a young generation of 3 MB and only the first compiler tier, a map and a list of them are the likely reason that the
delivery's CPU doubled. Entries are now formatted while they are written, from packed keys. The medians still differ by 0.3 s, within a noise of the same size.

Three later alternating runs were less noisy. The gain of 72,000 rows took 0.62–0.68 s without the log and 0.83–0.95 s with it, and its loss 0.60–0.64 s and 0.77–0.83 s. That is 0.2 s, or
3 µs an entry, so a delivery just below the limit costs about 30% more. A move does not.
