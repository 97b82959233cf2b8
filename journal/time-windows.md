# Time windows

**Problem.** A predicate on `now()` changes without a write. All relays must agree, and a tick must not scan the table.

The clock is the horizon's `created_at`, unrounded. With rounding, a row inserted with `now()` would fail `<= now()` after `wait` had
succeeded. A poll appends a horizon when the clock has entered a new period: 15 seconds, or a day if the rules use only `current_date`.

| Way to find the rows | Result |
|---|---|
| A queue of expiry times | Not built. The clock can step back, and `now() - interval '1 month'` falls from 30 March 12:00 to 31 March 00:00, so a row can enter twice. |
| A sorted index of the column | Not built. It needs an off-heap B-tree with checkpoints, and a sort at each load. |
| A tree over row ids, with the nearest time on each side of the threshold (`TimeIndex`) | Chosen. It is plain arrays, moves in both directions, and reads only the images of passed rows. |

Thread CPU time on a loaded machine, one run, with random times, which is the worst case for the tree:

| Rows | A tick that passes no row | Each passed row | Memory for each row |
|---|---|---|---|
| 1 million | 69 ns | 3.5 µs | 9.4 bytes |
| 50 million | 38 ns | 3.7 µs | 8.6 bytes |

The history checker knows only the slices at commits, so the fault scenario moves rows across a window by writes. Expiry by the clock is covered by
the closure's property tests, whose clock moves both ways, and by `TimeWindowTest`. Midnight at 1,500 offices was not measured.
