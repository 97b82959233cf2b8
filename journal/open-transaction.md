# The cost of a transaction that stays open

## Problem

With a transaction open for 10 minutes, p99 lag rose to 592 ms, the source's CPU doubled and writers fell to 9,200 changes/s.
The source, the relay and 30 offices shared one machine. Our suspects were the horizon table, the state tables, the catalog
checksum and journal rotation, since none of their old row versions can be pruned meanwhile.

## Measurement

`tools/benchmark fleet --rows 5000000 --offices 30 --moves 1 --gainers 20 --losers 4 --scenarios long-transaction`, with the source
and the load on one 8-core machine, and one relay and the offices on another. The control ran the same generator, seed and load
on the same machine, without `init`. Backends' CPU time was read from `/proc` every 30 s. One run each; each cell gives the
start of the transaction and its end.

| | No capture | 8016c48 | With the changes below |
|---|---|---|---|
| Writers' cores | 1.24 → 2.8 | 1.79 → 5.3 | 1.67 → 3.7 |
| Feed session's cores | | 0.24 → 0.21 | 0.20 → 0.17 |
| State publishing and maintenance, cores | | 0.010 → 0.043 | 0.010 → 0.025 |
| Changes/s at the end | 12,002 | 11,247 | 12,003 |
| Lag p99, ms | | 228 → 236 | 239 → 236 |
| Worst office's p99, ms | | 566 → 586 | 400 → 590 |

The suspects were wrong. Lag does not change once the source has its own machine. The writers' CPU more than doubles with no
capture at all, because each update of a hot row walks its unpruned versions: `heap_hot_search_buffer` leads the profile.
Our sessions were under 1% of the growth. The trigger only appends, so it reads no old version.

The changes below do not explain the difference between 5.3 and 3.7 cores. The first run left the second's curve only in its
last 90 s, and the cause was not found. Writers grew by 2.0 cores with capture and by 1.6 without; single runs cannot show
whether that difference is real.

## What changed

- Pruning, truncation and `status` looked for the oldest horizon from the start of the index, through every deleted
  entry: 30,000 after 10 minutes. They now start at a stored lower bound.
- Rotation updated the row that every poll reads. It now has its own table.

What remains is the office states: each upsert walks the versions of its row, which adds about 0.015 cores per 10 minutes
for 30 offices. Publishing less often behind an old snapshot would remove that, but would make `status` stale, so it was not built.
