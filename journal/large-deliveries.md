# Large deliveries at SQLite offices

[gainer-profile.md](gainer-profile.md) and [page-size.md](page-size.md) continue this entry with a more precise method.

## Problem

A move took 36 s on the fleet, although a microbenchmark gave 3.3 s for each of a machine's 25 gainers on 8 cores. Losers took
14 to 20 s, a snapshot ran at 125,000 rows/s, and an offline office needed 35 to 50 s.

## Method

- **Rig.** `tools/benchmark fleet --rows 30000000 --moves 3 --office-stride 8`: the 187 offices of one fleet machine, with the
  source, the load and one relay on a second machine. Its three moves have 31, 24 and 26 gainers.
- **Replay.** Office files and their deliveries were saved from real runs, and applied again in a JVM with the office's options.
  The gainer holds 191,000 prices and 179,000 products in 43 MB, and receives 300,000 and 210,000.
- **Noise.** These 8-core AMD EPYC virtual machines share their hosts. The same replay took 2.2 to 3.3 s of CPU within minutes.
  Variants therefore ran concurrently, for five to seven rounds; tables give the mean and range. Rig runs could not be
  alternated, so differences under about 15% between them mean nothing.

## Why real offices were slower

| Guess | Finding |
|---|---|
| Real files cost more than the microbenchmark's | No: 2.4 s alone. |
| Eight virtual cores are eight cores | No. With all busy, a gainer takes 3.0 to 3.6 s of CPU. 25 gainers and 5 losers need 12.6 s with nothing else running. |
| Live traffic | Yes. It kept about 3 cores during the move, with run queues over 100. Checkpoint threads had 14% of the machine in one profile. |
| Memory | Yes. By the third move, 20 GB of files and 11 GB of processes no longer fitted, and the disk read 100 MB/s. Allocating fresh pages, which faults in the host, was 1 to 12% of the machine. |
| Key order | Not in a move, but it was **most of the snapshot and catch-up misses**. See below. |
| Page size | No: 2 and 4 KiB pages cost the same. |
| The driver's SQLite is built by GCC 4.1 with `-Os` | 1 to 8% against GCC 12 with `-O2`. The guess was a factor of two. Not worth a native build of our own. |
| C1 | No. With C2 a gain took more CPU, and 13 MiB more memory. |

## Roofline

One gainer, 510,000 rows and 4 million values, on an otherwise idle machine, after the first change below:

| Stage | Work | CPU, ms |
|---|---|---|
| TLS | 11 MB of ChaCha20 without intrinsics (from the rig) | 180 |
| Decoding and conversion in Java | | 350 |
| Binding | 4 million JNI calls | 200 |
| Table inserts | 510,000 rows, nearly all between existing ones | 650 |
| Index builds | 1.8 million entries, four table scans | 800 |
| Foreign key validation | four merges | 110 |
| Commit | rewriting the checksums of 37,000 frames | 85 |

The kernel's share of these is 430 ms, for 172,000 reads and 132,000 writes. A machine's disk needs about 2 s for 25 WALs of
75 MB, which overlaps. A relay spends about 30 ms on planning and 130 ms on encoding for each office.

SQLite and the kernel thus need 1.65 s for a gainer, or 2.3 s with all cores busy. For 25 gainers and 5 losers that is 8 s of all
8 cores, after the 1 s until the first message, with no Java and no live traffic. **10 s is out of reach on eight office machines.**

## One gainer

| Concurrent replays | CPU, ms |
|---|---|
| Before | 3,184 (2,620–3,660) |
| Native bind methods, with no boxing or String | 3,027 (2,500–3,510) |
| and 1,024 parameters per statement instead of 128, bound by column | 2,858 (2,620–3,380) |
| and looking ahead for the run's length before dropping indexes | 2,742 (2,420–3,140) |
| the same with 4 KiB pages | 2,675 (2,350–3,000) |
| the same with SQLite at `-O2` | 2,567 (2,080–3,150) |

A second series gave 3,508, 3,560 and 3,006 ms for the first three rows, so the native methods alone are within the noise.
A loser went from 2,020–2,150 to 1,710–1,740 ms, before the look-ahead, mostly because small child tables are now validated by
look-ups instead of a scan of the parent for each.

Rejected:

| Design | Result |
|---|---|
| Keeping the indexes, with a 14 MiB cache that holds them | 3,770 against 2,490 ms |
| Keeping only the index whose entries arrive in order | 2,760 against 2,490 ms |
| A cache and sorter of 0.5 or 2 MiB instead of 1 | 3,352 and 3,746 against 3,006 ms |
| `PRAGMA threads = 2` | 4,042 against 3,006 ms |
| `-XX:+UseSystemMemoryBarrier`, to drop the fence of each JNI call | 3,370 against 3,006 ms |
| 1 or 1,024 keys per delete instead of 128 | 1,910–1,970 and 1,770 against 1,720 ms |
| Staging every large insert (commit "Try staging every large insert") | 3,940–4,270 against 2,970 ms |
| Rows and sorted indexes from a prebuilt SQLite file, by the transfer optimization | 2,130–2,580 ms, while the office took 3,010–3,660. That excludes decoding, building the file and validation. Shipping such a file would break the target for bytes on the wire. |
| Rows from a prebuilt file, and indexes rebuilt | 2,310–2,440 ms in the same series |
| Rewriting the interleaved table in key order | 440–480 ms, against 390–470 for inserting in place |

## Sharing a machine

| Rig | Move, s | Last loser, s | Uninvolved p99, s | Worst office's p99, s |
|---|---|---|---|---|
| Before; floor 13.4 | 48.5, 19.5, 36.6 | 25.0, 10.6, 12.9 | 1.1, 1.2, 7.8 | 2.2, 2.0, 16.1 |
| The three changes below, and native binding | 28.8, 21.2, 23.5 | 7.5, 7.1, 5.3 | 1.4, 1.2, 1.4 | 2.5, 2.5, 3.8 |
| With the needless sort described later | 28.1, 21.2, 21.6 | 9.8, 8.5, 7.0 | 1.2, 1.4, 1.4 | 2.8, 3.0, 2.9 |
| Deletes stream and suspend two permits; look-ahead; floor 12.7 | 25.6, 20.9, 21.6 | 5.5, 5.5, 4.5 | 1.1, 1.2, 1.3 | 2.5, 2.8, 3.1 |

The first run also copied the files of 16 deliveries, which slowed its first move. The three changes were not measured separately:

- **One permit per core**, and a large delete suspends holders instead of competing with them. In replays of 30 offices at once,
  8, 16 and 32 permits took 12.7–15.0, 13.2–13.3 and 13.4–15.9 s.
- **Checkpoints wait while any office queues.** The former delay of 30 to 60 s put them into the next move.
- **Live deliveries are acknowledged after 550 ms while any office queues.** The 156 uninvolved offices then use 14% of the
  machine, and apply a delivery in about 13 ms. Their worst p99 of 2.5 s and more on this rig is unexplained.

The floor now uses the office's statement size, cache size and journal in memory.

**What limits it now.** During a move the machine is 0 to 2% idle, and the gainers and losers have 80% of it. Of their samples,
55% are in SQLite, 24% in its system calls, 5% in binding, and 16% in Java, TLS included.

## Key order

Capture reduces a batch that exceeds its memory in 256 hash partitions, and the store numbers rows as they arrive. Plans follow
row numbers, so a bulk-loaded table reached offices in 256 passes over its key range. A delivery of 2.5 million rows made
2.6 million reads and as many writes. Random keys and reused row numbers have the same effect.

| From the first message to the commit, one run each | Storage order | Sorted by the relay |
|---|---|---|
| 2.5 million inserts | 28.0 s | 8.3 s |
| Catch-up of 2.75 million rows | 21.0 s, 33 MB | 13.1 s, 25 MB |
| Snapshot of 12.8 million rows | 93.8 s | 42.5 s |

`KeySorter` samples each large run and sorts it externally if it is scattered. **Its first test was too strict.** A parallel copy
leaves ordered blocks of about 2,000 rows in random sequence, which 128 samples took for disorder. Sorting the moved list for
every office delayed the last first message from 1.3 to 2.5 s. It now samples one row in 128.

With the sort, a snapshot's first message came after 6.6 and 10.1 s. Capture now keeps ranges of 4,096 numeric keys in one
partition, so it comes after 1.4 s. The net gain is small: such blocks cost the office 52.5 and 54.3 s, against 48.0 and 49.6 s
for fully sorted rows in concurrent replays.

With idle cores, two sorter threads cut the replayed snapshot from 48.2 to 42.0 s, for 58 instead of 48 s of CPU; four took 43.4 s.
They are used from a million rows on. Without them the profile is: index builds 42%, table inserts 28%, binding 15%, validation
and counting 5%, decoding 3%. A second thread for decoding could not gain more than that, and was not built.

| `single-host --rows 5000000 --offices 30 --relays 1`, verified, one run on each machine | Result | Peak resident MiB |
|---|---|---|
| `offline-office`, loopback | 16.2 and 21.9 s | 86 |
| `offline-office`, 10 Mbit/s | 26.4 and 28.0 s | 88 |
| `snapshot`, 12.8 million rows | 287,000, 211,000 and 179,000 rows/s | 97, 93, 94 |

**The snapshot misses its target.** Three later runs gave 212,000, 208,000 and 180,000 rows/s. It is bound by one core in SQLite,
and only one machine ever exceeded 250,000. The first run in the table had a lower compile threshold than offices have now, and the second
`-XX:TrimNativeHeapInterval=5000`, which was not adopted. SQLite maps 4 MiB of WAL index for each GB in a transaction, so a
snapshot much larger than this one will exceed 96 MiB.

A replay of a resumed gain, with 0.5% of its inserts dropped and sent afterwards as updates, took 3.7 against 2.9 s.

## Tables much larger than the delivery

At 400 million source rows an office holds 5 million, and rebuilding its indexes dominates. The saved gainer was filled up to
2.8 million prices and 2.3 million products.

| Three concurrent rounds | CPU, s |
|---|---|
| Gainer, before | 13.9 (12.8–14.8) |
| Gainer, staged in a temporary table and merged by the transfer optimization | 9.0 (8.1–10.9) |
| Loser, before and after | 11.1 (10.2–12.2), 11.3 (8.1–15.6) |

Half of the remaining time splits every page of the product table, and journals it for the statement. **Losers gain nothing**:
SQL cannot delete the entries of several indexes each in its own order.

## Moving 10,000 customers

Each of 29 losers deletes 32,000 rows from 40 tables. Most runs were below the fixed threshold of 2,000 rows, and were checked row
by row. With a threshold relative to the office's size, a replay takes 378 ms (320–430) instead of 626 (600–670). The scenario
now takes 5.9 and 6.4 s, with a p99 of 3.3 s at the losers. The gainer's 920,000 rows take 3.4 s alone. The former 20 s came from
other machines, and were not reproduced.
