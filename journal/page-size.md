# The page size of a SQLite office

## Problem

A snapshot missed its target of 250,000 rows/s. [large-deliveries.md](large-deliveries.md) had found no effect of the page size
on a move, and so had not tried it on a snapshot. With 2 KiB pages, 12.8 million rows need 4.6 million reads and writes. SQLite
also searches one hash table for each 4,096 frames of the WAL whenever it writes a new page, which is quadratic in the page count.

One replay of that snapshot took 44 s: inserts 23.3, index builds 15.5, validation 2.2 and the commit 2.2. Decoding and binding
were about 40% of the inserts.

## Options

Replays use the method of [gainer-profile.md](gainer-profile.md), on files that were vacuumed to each page size.

| Replay, CPU | 2 KiB | 4 KiB | 8 KiB |
|---|---|---|---|
| Snapshot on one core, one run, s | 53.0 | 43.2 | 40.3 |
| Gainer, 8 runs, ms | 2,695 (2,570–2,960) | 2,565 (2,110–2,710) | 2,575 (2,190–2,690) |
| Loser, 12 runs, ms | 1,270 (980–1,490) | 1,110 (840–1,310) | 1,045 (850–1,260) |

A real office process then loaded the 12,797,241 rows of the `snapshot` scenario from a relay on the same 8-core machine, with
no other office running. The builds differed in one constant, and ran alternately. The rows were counted, but not compared with SQL.

| From process start to commit | 2 KiB | 4 KiB | 8 KiB |
|---|---|---|---|
| Seconds, in three rounds | 55.2, 57.1, 41.8 | 51.7, 47.6, 37.9 | 45.6, 48.6, 39.2 |
| Thousand rows/s | 232, 224, 307 | 248, 269, 338 | 281, 263, 326 |
| Peak resident MiB | 92–93 | 92–93 | 97–98 |

The gain of 4 KiB is 6, 17 and 9%. This machine was faster than those that gave 180,000 to 212,000 rows/s, so they would still
miss the target.

The cost is in live deliveries. In one run of `fleet --rows 30000000 --office-stride 16` on one machine, half of the 93 offices
had each size:

| Mean per office, in a minute of peak load | 2 KiB | 4 KiB |
|---|---|---|
| Rows | 15,350 | 15,570 |
| CPU, ms | 701 | 743 |
| Written, MiB | 56 | 89 |

That run filled its disk during the moves that followed, so it has no figure for them and no verification.

## Decision

A first delivery of 2 million rows or more gets 4 KiB pages, and a smaller one keeps 2 KiB. Hundreds of small offices can share
a disk, where 58% more writes outweigh 5% of a gainer's CPU. The threshold itself was not tuned, and live deliveries and moves
were not measured on large slices. 8 KiB exceeds the memory target.

The file exists before the slice's size is known, so the office leaves WAL mode, vacuums the empty file and returns. The first
version then requested an audit of the whole slice, because reopening the WAL changes `data_version`.

## Pages of 1 KiB, since page merges

The decision above was made for large deliveries through SQL. With the page merge, a live delivery to a large slice became the main source of writes:
7.7 kB for each updated row. Offices with 4.7 million rows ran at the same time for 170 s, with deliveries of 119 rows and Zipf keys
([method](arrival-order.md#method)). *Blocks* are the distinct 4 KiB blocks between two syncs, which the file system has to write.

| Pages, WAL | Bytes a row in system calls: WAL + checkpoint | In blocks | CPU for a delivery |
|---|---|---|---|
| 0.3.0: 4 KiB, 16 MiB | 4,152 + 3,464 | 7,652 | 5.07 ms |
| The same, without its rollback before each delivery, and in arrival order | 4,152 + 3,539 | 7,727 | 4.70 ms |
| 2 KiB, 16 MiB | 2,089 + 1,784 | 5,615 | 4.26 ms |
| **1 KiB, 16 MiB** | **1,057 + 802** | **4,125** | **3.97 ms** |
| 1 KiB, 32 MiB, and a cache of 4 MiB | 1,057 + 704 | 3,609 | 3.89 ms |
| 1 KiB, 64 MiB | 1,057 + 673 | 3,252 | 4.07 ms |

| What they cost | 4 KiB | 2 KiB | 1 KiB |
|---|---|---|---|
| A merged gain, CPU s: the first after a restart; a later one | 1.53–1.69; 0.89 | 1.53–1.64; 0.88 | 1.73–1.82; 0.96 |
| A merged loss, five runs | 0.62–0.76 | 0.68–0.92 | 0.79–0.92 |
| The gain and the loss through SQL | 9.6; 6.4 | 9.7; 6.9 | 13.6; 8.4 |
| 100,000 look-ups; a scan of 2 million rows, ms | 369; 262 | 449; 265 | 399; 337 |
| File, MB | 498 | 505 | 522 |

**An office that can merge pages gets 1 KiB.** That saves three quarters of the bytes in system calls, but only half of the blocks, because a checkpoint
writes a whole block for each page. Without merges the sizes stay as above. A delivery that a trigger sends to SQL takes about a third longer.

The aims of 1.5 kB and 2 ms are missed. Each updated row needs a page in the WAL, and the tail of the Zipf distribution keeps a longer WAL from saving much:
four times the length saves a fifth of the blocks, and makes each checkpoint's burst three times as large. Pages of 512 bytes would meet the figure in system
calls, but by arithmetic save only an eighth of the blocks. Of the 4 ms, SQLite's own code takes 1.0, its reads 0.75, its writes 0.55, the sync 0.3 and the
network 0.5. A delivery has only one frame more than it has rows.

Small pages also exposed unbounded growth of the file. An application's allocation collided with a merge's pages more often, and each collision sent the rest
of the merge to the end of the file. The first repair, which skipped all fragments of the free list, changed nothing, because logged pages had left only
fragments.

## A second core

Index builds on a synthetic table of 12 million rows, with three cores; medians and ranges of three alternating runs, in seconds:

| Sorter threads, memory | Ordered column | Its CPU | Random column | Its CPU |
|---|---|---|---|---|
| 0, 1 MiB | 7.0 (6.3–7.2) | 7.0 | 11.2 (9.1–12.3) | 11.2 |
| 0, 4 MiB | 6.4 (5.3–7.6) | 6.4 | 14.4 (10.6–16.7) | 14.4 |
| **2, 1 MiB**, as before | 5.4 (4.7–6.3) | 11.6 | 7.6 (7.2–8.2) | 15.7 |
| 2, 2 MiB | 5.7 (5.2–7.2) | 11.5 | 7.7 (7.0–7.8) | 17.0 |
| 3, 1 MiB | 5.7 (4.9–6.1) | 11.7 | 7.8 (5.9–8.5) | 17.0 |

Not built:

- **Decoding on another thread.** It is 3% of the snapshot. Binding cannot move, since it uses the writer's connection.
- **Building indexes in a side file during the inserts.** By estimate that saves a quarter. SQL cannot copy an index alone, so
  it would be copied as a table and renamed in `sqlite_schema`, with nothing to check that it matches its table.
