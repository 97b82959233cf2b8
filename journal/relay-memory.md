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
