# A relay's memory

The target is 48 bytes for each source row, so 19.2 GB at 400 million rows. The store took 17.5 GB there, and the process
29.4 GB, with 2 GB of the heap in use.

## The heap

`tools/benchmark full-data --rows 8000000 --offices 750 --process-offices 0 --relays 1 --moves 2` on one machine with 8 cores
and 32 GiB. All offices are checksum-only clients, and the store is about 0.5 GiB.

| G1 options | Anonymous memory at peak load | After two moves | Lag p99 | Pauses: total, longest |
|---|---|---|---|---|
| `MaxNewSize=512m` | 2,936 MiB | 7,398 MiB | 205 ms | 4.9 s, 83 ms |
| Those of `relay.options`, and `TrimNativeHeapInterval` | 1,506 MiB | 2,185 MiB | 188 ms | 5.6 s, 146 ms |
| Those of `relay.options` (chosen) | 1,635 MiB | 2,155 MiB | | |

G1 expands the heap when pauses exceed a share of the time, which is only a few percent while the heap is far below its
maximum. Each burst therefore added a part of the maximum, and the threshold for marking rose with the heap, so nothing shrank
it. `GCTimeRatio=1` prevents that expansion. The free ratios then size the heap from the live data after each marking cycle. The
maximum stays a quarter of the machine's memory, so very large rows still fit. The checkpoint's queue of page copies is on the
heap, and was reduced from 1 GiB to 256 MiB.

## The store

| Option | Saves, bytes a row | Decision |
|---|---|---|
| Singly linked children, with a back link on one in eight (`ChildLists`) | 3.2, measured: 1,844 to 1,717 MB at 40 million rows and 1,500 offices | Chosen. Removing a child takes about 16 steps instead of 2, which mixed traffic did not show. |
| Singly linked children only | 3.7, estimated | Deleting one price would walk a list of 300,000. |
| Image addresses of 6 bytes | 2, estimated | Not built: it needs a table of segment numbers that are reused. |
| No set for a row that always has its parent's | up to 3.7, estimated | Not built: every scan would follow references. |

## The heap grew with the machine

With the options above, a relay on 126 GiB still had 9 to 10 GiB of heap in use after a move, at 40 and at 400 million rows alike.

Runs are `tools/benchmark full-data --rows 40000000 --relays 1 --process-offices 0 --loaded-offices 16`, with 1,500 checksum-only
clients, on 8 cores and 32 GiB. A move saturates that machine, and took 23 to 53 s with the same code, so only large differences in
time count. The store is 1,650 MiB.

| `2a448a6` | MiB | Scales with |
|---|---|---|
| Live at peak load: `long[]`, mostly 45 s of batches | 52 | the write rate |
| `byte[]` | 43 | connections, the write rate |
| Live during a second move: `long[]`, `byte[]` | 138, 97 | the moves' size |
| Garbage at peak load, and during a move | about 330 and 850 a second | rows sent |
| Code, metaspace, the collector's tables | 150 | |
| Growth of the store in a move | about 90 | the move's size |
| Freed, but kept by glibc | 143 | |

Nothing large on the heap follows the number of rows. **The claim above that `GCTimeRatio=1` prevents expansion was wrong.** G1
scales its 50% threshold by the heap's size relative to half the maximum. It therefore expands until the heap is the same share of
the maximum as pauses are of the time, although a capped young generation cannot use the space. The marking threshold rises too,
so no cycle follows that would shrink it. `-XX:MaxRAM=126g -XX:ActiveProcessorCount=32 -XX:ParallelGCThreads=8` reproduced that on
the small machine, without the sort that had been suspected:

| MiB, one run each | `2a448a6` | With the three changes below | and the pool for large deliveries |
|---|---|---|---|
| Anonymous memory after the build | 3,811 | 2,290 | 2,168 |
| at most, during the move | 6,305 | 3,180 | 3,224 |
| at most, at peak load afterwards | 6,327 | 2,833 | 2,816 |
| Committed heap: largest, last | 7,728, 7,728 | 1,008, 592 | 944, 592 |
| Build, move | 30.2 s, 37.3 s | 28.9 s, 32.6 s | 30.4 s, 36.0 s |
| Lag p99 at peak load | 403 ms | 380 ms | 295 ms |
| Pauses: total, longest | 8.5 s, 321 ms | 7.7 s, 182 ms | 7.5 s, 178 ms |

The changes were not measured separately:

- `G1ExpandByPercentOfAvailable=0` limits each such expansion to one region, and the heap starts at 256 MiB on every machine.
- `HeapShrinker` starts a concurrent cycle every 10 s, and the JVM trims malloc's arenas. The cycle's remark pause averaged
  20 to 33 ms on the saturated machine.
- A chunk is cached only from its second request, because most product chunks of a move go to one office. Expired chunks are
  now freed at once, instead of at the next large delivery.

`relay-throughput` at 5 million rows gave 411,000 records/s before and 418,000 after, one run each, with at most 1,419 and 931 MiB.

| Rejected by reasoning | Why |
|---|---|
| A maximum heap of 8 GiB | It would cut the heap for each thread that copies very large rows to a quarter, on 32 cores. |
| `G1PeriodicGCInterval` | It starts a cycle only if no young collection ran in the interval. |
| `InitiatingHeapOccupancyPercent=0` | It marks continuously, with a remark pause every few young collections. |
