# How little a merge can cost under C1

## Problem

On the fleet, the last machines had 10 to 12 moving offices on four cores ([the move at full size](full-size-move.md)). Their counters show where
7.1 s went, by estimate: they idled for 1.2 s, live deliveries took about 3.5 CPU-s, and each mover 1.9. For 5 s, a mover may take about 1.1. **This is missed: the changes
below save 15%.** [The CPU time of a merge](merge-cpu.md) has the earlier ones.

## Method

Finvale offices of 5.4 million rows gain and lose a list of 492,000 rows, on four cores that the source and the relay share. The host was shared too: its steal time
ranged from 0 to over half, and one gain took from 0.9 to over 2 CPU-s. So two builds ran at the same time, on two devices of each office. The first comparisons gave the
builds different offices, whose slices differ by a few percent; they are marked *rough*. Times of single methods come from `perf`.

## Result

After a first load and 15 s of peak load, which continues. The files are evicted before each move. Two offices ran each build, in one run.

| | Before | After |
|---|---|---|
| CPU-s: first load | 9.33 | 8.31 |
| Loss of a list of that load | 1.53 | 1.35 |
| First gain; second | 1.37; 1.32 | 1.16; 1.20 |
| Their losses | 1.12; 1.07 | 0.94; 0.86 |
| Seconds from the last chunk to the commit, in gains | 1.50; 1.45 | 1.30; 1.24 |
| Peak resident memory, MiB | 106 | 100 |
| MB read without load, in other runs: gain; loss | 175; 271 | 146; 190 |

Without load, a later gain takes 0.93 CPU-s and a loss 0.86 to 0.91. An office of 570,000 rows also gains the list's kinds, brands and suppliers, 1.03 million rows
in all, for 1.0 CPU-s. Alternating runs of eight offices were abandoned, because the host took more of the cores than the offices got.

## What each change gained

| Change | Effect |
|---|---|
| Foreign keys are checked in the leaves as they are written | 24 MB less to read in a gain, and 80 in a loss |
| An index leaf's first integers are decoded at once and scanned, in place of an interpolated search | The search 91 to 36 ms, the parse 46 to 63 |
| A page after the end of the file is not marked as free first | 66 ms in a gain that grows the file, as an office's first does. `BitSet.clear` scanned the whole bitmap for each page. |
| The walk of the b-trees uses one bitmap, pages cross into direct buffers in groups of eight, and a filter precedes the WAL's hash table | With the three above, 10% (rough) |
| One huge page for the I/O buffers; no I/O threads while other merges fill the cores | Together 3 to 5% (rough) |
| A written leaf is decoded only if a look-up concerns it | 4% of a loss. It is not in the table above. |
| Integer keys are encoded directly, and runs of inserts reach their listener in one call | About 15 ms each, by the profile |

## What stands in the way

A later gain on a busy host, grouped approximately from a profile after the first four changes:

| | ms |
|---|---|
| Index leaves: 110,000 with 9 million cells, and 850,000 changes | 400 |
| Table rows: decoding, encoding and their leaves | 170 |
| Sorting, receiving and spooling, the walk, and foreign keys | 190 |
| I/O threads, mostly in the kernel, and the prefetch | 135 |
| Collections and compilation | 130 |
| The rest | 150 |

No method has more than 6%. The loops over cells are near what C1 can produce, in ns for each cell of a leaf that is in the cache:

| Loop | C1 | C2 |
|---|---|---|
| Read the pointers and check each cell's size | 2.6–3.6 | 2.3 |
| The same, four pointers at a time | 2.0 | |
| The same with each first integer | 4.1–5.7 | 2.8 |
| Write the pointers: singly; four at a time | 1.5; 1.1 | 0.9 |
| Shift the pointers within a page, four at a time | 0.7–1.0 | 0.3 |
| A copy of about 90 bytes, once for each change | 6–9 | 8.5 |

The next step would merge page to page without an array of offsets. By these figures it saves 90 ms, or 6 to 9%, for a second implementation of the leaf level.
Halving the time needs native code, or fewer leaves: pages of 2 KiB save 8% of a gain and double a live delivery's bytes ([page size](page-size.md)).

## Rejected

| Option | Outcome |
|---|---|
| A warm-up on a scratch database after each start ([patch](patches/merge-warm-up.patch)) | The first gain after a restart took 2.35 CPU-s in place of 2.75, where later ones took 1.8 to 2.0 (rough). It still compiled 460 methods that run once for each chunk or request. Every office then stays 10 MiB larger, and its peak 3 MiB. |
| Higher compile thresholds for the merge's packages; compiling them in the foreground | No gain above the noise |
| An AOT cache | Not built. In JDK 25 it holds no compiled code, and the compiler is half of the first move's extra 0.8 s. [JVM start-up](jvm-start-up.md) has its other costs. |
| Merging while the chunks arrive | [Built later](merge-overlap.md). The last machines idled for 1.2 s, of which about 0.75 preceded the first message and some followed the last merges, so about 0.3 s remain to gain. Only the 55 ms of sorting need no lock, and an office that waits for a paced transfer would hold a turn. |
| Table leaves with `O_DIRECT` | No gain, and live deliveries read them next |
| Parsing in two passes without branches; forced inlining of twelve more methods; AVX2 copies | 0 to 4% slower |

The wrong guess was that the sum of the profile's removable entries, over 40%, would be the saving. Much of their time was probably cache misses and mispredicted branches, which moved to
the code that replaced them.

## Memory

The heap had reached 28 MB, of which 8 are live between deliveries, 12 to 14 in a move and 16 in a first load. The JVM's libraries, classes and code take 74 MiB. A full collection
takes 35 ms, and now follows a large delivery by some seconds. With a limit of 16 MB the peak was 96 to 97 MiB, but each move had a full collection. **The limit is 18 MB, and the peak
of 99 to 101 MiB misses the target of 96.** The central directories of jars that an office never uses take 1.7 MB of the heap.

## Growth and uuid keys

One office made 80 moves, each of which toggled a random one of three lists, under peak load and beside a local writer. Its file had 582 MB after the first load, 884 after six moves, 889 after 40 and
890 after 80. It then passed `integrity_check`, and a count and a sum matched the source.

With uuid keys, in an office of 4.7 million rows and 1,078 MB:

| | MB in system calls, with the spool and the sort file | CPU-s |
|---|---|---|
| Gain, which grows the file by 498 MB | 654 | 2.8 |
| Its loss | 458 | 2.6 |
| Loss of a list of the first load | 677 | 3.7 |

The same count for a Finvale gain is 206 MB, of which 171 go to the database. The targets of 550 and 200 MB therefore hold only without the temporary files, which are never synced.

## The worst office's lag

At peak load on the fleet, the p99 lag was 0.2 s for most of the time, but some office was always 0.4 to 2.2 s late, and local writes waited for up to 1.6 s. Checkpoints, audits and
the start-up check were suspected. A log of slow transactions showed their time in the statements instead.

The load assigns or removes a list of 1,000 prices about six times a second. Such a delivery of 1,600 rows uses SQL, and needs about 4,000 scattered leaves of indexes and parents. Merges leave
those uncached, and the prefetch covered only the rows themselves, so SQLite read them one by one under the write lock. It now covers them all. On a busy host:

| ms from the last chunk to the commit | Before | After |
|---|---|---|
| Evicted file: four gains | 3,455; 3,723; 3,504; 1,662 | 841; 463; 512; 402 |
| Four losses | 1,062; 1,183; 3,409; 1,464 | 754; 1,145; 674; 543 |
| Cached: a gain; two losses | 119; 214; 132 | 158; 305; 218 |

That this was the fleet's cause is an inference. The check of table orders also delayed deliveries, at each start and every 15 minutes, by sampling each small table. It now skips them.

A live delivery of 27 rows takes 2.1 CPU-ms in both builds. No step of it has more than an eighth, except SQLite's own writes and syncs.
