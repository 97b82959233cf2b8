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
the closure's property tests, whose clock moves both ways, and by `TimeWindowTest`.

## At 1,500 offices

One run of the scenario `time-window`: 10 million rows, 12,000 changes a second, three relays of 4 cores, 60 SQLite offices and 1,440
checksum-only clients. Nine offices in ten lose rows at one instant. Lag covers the time until the last of them has committed.

| Expiring rows | Last office | Uninvolved offices' p99 | Worst uninvolved office's p99 |
|---|---|---|---|
| 405,000 | 0.8 s | 0.69 s | 0.89 s |
| 2,025,000 | 3.9 s | 3.3 s | 3.8 s |

The scenario was written with 3,000 rows for each office in the larger expiry. d809837e halved that to 1,500 and gave the insert more time
to reach the offices. So 4,050,000 rows have no recorded measurement.

The larger expiry misses the limits of 1 s and 2 s. Uninvolved offices waited as long as the others, about 2 µs for each row, which suggests
that they wait for the relay to finish that one batch. It was not profiled.

| Idle source, 30 s | Source's WAL | Source's cores | Cores of a relay | Empty deliveries |
|---|---|---|---|---|
| No window | 2.4 kB/s | 0.12 | 0.08–0.14 | 0 |
| A window on `now()` | 69 kB/s | 0.13 | 0.10–0.17 | 100 a second |

That is about 690 bytes of WAL for each office and tick, or 6 GB a day.

Those writes changed only the office's position. A relay now defers such a write for 10 minutes if it has received no row change, the
horizons changed none of the office's rows, and no `wait` needs them. That is one write in 40 ticks; the WAL was not measured again.
Appending a horizon only when a row is due was not built: with rows due all day, as on a real table, it would save nothing.
