# The CPU time of a merge

## Problem

On the fleet, up to 11 moving offices share four cores and one disk, and the last machines had no idle time
([the move at full size](full-size-move.md)). The rig here is one such machine: 8 offices of 4.7 million rows on 4 cores, whose files are evicted before
each gain or loss of 483,000 rows. It reproduced the fleet: 1.4 to 1.7 CPU-seconds a merge, and the last commit 3.6 to 4.0 s after the last chunk.

The host was shared, and its speed changed by a factor of two within minutes. Small differences come from variants that ran at the same time, on two or four offices each.

| A cold gain, by `perf` | ms |
|---|---|
| Kernel, mostly the first touch and the allocation of page cache | 480–520 |
| Searching index leaves | 165 |
| Walking the b-trees, twice, and other `BitSet` calls | 120 |
| Copying cells, pointers and pages | 200 |
| Encoding rows | 100 |
| Garbage collection | 60–90 |

The limit with ordinary SQLite indexes is to rewrite four of them: 125,000 leaves with 9 million cells and 850,000 changes. At about 10 ns a cell and with the rest
as it is, that is near 0.3 s. The disk's limit is 300 MB, or 0.15 s.

## The page cache

Four processes each copied 140 MB within a cold file, in requests of 512 KiB. A virtual machine pays a fault in its host for each page that it has not touched lately.

| CPU ms | Read | Write | Both |
|---|---|---|---|
| Through the page cache | 197 | 210 | 207–410 |
| The same, dropping each range after its use | 99 | 82 | 203 |
| `O_DIRECT` | 19 | 19 | 37–60 |

[Direct writes](direct-writes.md) had rejected `O_DIRECT`, because live deliveries read the new leaves next. That holds for a table's leaves, which still go through the
cache with the interior pages. Index leaves are four fifths of the bytes, and an update of a price reads none. An application's first look-up in each block of
them now reads the disk.

A merge's kernel time fell from 480–520 to 150–170 ms in those profiles. Later, with the host in another state, the page cache cost only about 300. On the slow disk of 50 MB/s the same change was a loss:

| Slow disk | Gain, s | Loss, s | MB read; seeks, in a gain |
|---|---|---|---|
| Page cache | 7.9 | 7.4 | 115; 233 |
| `O_DIRECT` | 9.7, 10.1 | 10.4, 10.7 | 145; 470 |
| `O_DIRECT` until three reads were below 60 MB/s | 7.7, 7.7 | 7.3, 7.4 | 115; 192–226 |

The check of foreign keys reads an index a second time, which the cache had hidden. On a fast disk that is now 24 MB more for a gain, and 58 MB for a loss.

## Other changes

| Change | Effect by itself |
|---|---|
| A leaf is searched from an interpolated position, with one load for both fields, in place of a scan and two decodings | 165 to 75 ms |
| The walk marks children in words, and checks a level at once | About 100 to 35 ms |
| Full windows under contention, a test of the cache for one window in eight, a prefetch that does not repeat the walk, no map look-up for each page, and forced inlining | Together 8%, at the same time as the build without them |
| 12 turns for merges on 4 cores, in place of 6 | The cores idled for 0.5–0.8 CPU-seconds of a move, in place of 3.0–3.9. The last two of 8 merges had left two of them idle. |
| No delay of other offices' acknowledgements during a move | 90 ms less lag. By calculation it had saved 0.07 cores. |

## Result

The first estimate, a gain of 40%, compared runs at different times and was wrong. With four offices of each build merging at the same time:

| CPU seconds | Before | After |
|---|---|---|
| First gain after a restart | 2.19 | 2.23 |
| Later gains | 1.25, 1.24 | 1.07, 1.11 |
| Losses | 1.22, 1.18, 1.27 | 1.07, 0.96, 1.05 |
| Of these, in the kernel | 0.27–0.35 | 0.14–0.24 |

That is 10 to 19%, and **twice the target of 0.5 s**. User time barely fell: the two I/O threads, and the first touch of each page that the disk has
written, took what the searches and the walk had saved. On a quieter host the new build took 0.8 to 0.9 s.

Three alternating runs of 8 offices, at load averages of 100 to 170, could not tell the builds apart. Each cell has the seconds from the last chunk to the last commit.

| | Before | After |
|---|---|---|
| First gain after a restart | 3.6, 3.8, 4.9 | 4.0, 4.5, 5.6 |
| Second gain | 2.6, 2.6, 3.2 | 2.4, 2.9, 3.0 |
| Losses | 2.8, 2.8, 2.5, 2.3, 3.9, 3.1 | 2.4, 2.7, 3.0, 2.7, 3.5, 2.8 |

With more turns, all merges end together, so the median office commits later than before. The cores were then fully used. What remains of a gain of 800 ms in the merging
thread is 230 for reading, checking and writing leaves, 160 for their changes, 110 for encoding rows, 90 for foreign keys and 55 for sorting.

## Rejected

| Option | Outcome |
|---|---|
| C2 | 4.3 CPU-s for a first gain, 1.5 for the third, and 143 MiB. Without its compiler's time, the third loss was only a quarter faster than with C1. |
| `C1MaxInlineSize=70` | Within the noise, and 5 MiB more |
| A larger heap, with the default compile thresholds | No gain |
| Compact object headers | No gain in CPU time or resident memory |
| Merging while the chunks arrive | Not built. Relays send large transfers in turn, so a machine's merges already overlap its other transfers, and the last machines lack CPU time. The work before the last table is complete is 55 ms, unless the merge holds the checkpoint lock while it waits for the network. |
| Leaving cells unordered in a leaf, so that only pointers move | Not built. A list adds a tenth to each leaf, which overflows unless leaves are kept a sixth emptier. |
| Skipping the check of parents at an office that is known to be exact | It would save 90 ms and 24 MB, and give up the protection against a relay's error. |
| A merge into a scratch file after each start | Not built. The first move after a restart costs about 0.9 s more, for class loading, the interpreter and C1. The warm-up would cost as much, when all offices of a machine have just restarted. A first load warms the same code. |

The wrong guess was that copying 9 million cells dominated. Outside the kernel and the searches, no method had more than 4%.

## Audits

An audit of that office took 41 to 48 CPU-seconds. SQLite's `quick_check` and two SQL scans for each index were 28 of them. One pass over the pages now takes about 3, and the
audit 20 on a slower host. The rest reads the rows through JDBC. The pass only proves health, so a defect in it costs time and raises no false alarm.

A file that had changed while its office was stopped waited for `quick_check` before its first delivery: 7.8 and 11.1 s when cold, and 3.1 and 3.3 s when warm. Warm, it now waits 1.1 and 1.2 s.

A low thread priority was rejected for yielding to merges. Every garbage collection waits for the audit's thread, and so would the office's own deliveries.

## Live deliveries

With a cold file, the prefetch of a delivery's rows was 3.1 of its 7.2 CPU-ms, and a fast disk does not need it. It now runs only after a delivery of over 30 ms, during a move, or
for over 500 rows. It also searches interior pages without parsing them, and reads no leaves of tables. At the same time on an overloaded host, where it stayed on, a delivery took 17–19 ms of CPU time in place of 19–23.
The targets of 2 ms and 1.5 kB a row are still missed: SQLite's two writes for each frame, its reads and its checkpoint alone take about 2.5 ms, and a row takes 1.6 kB.

## Checkpoints

SQLite syncs a checkpoint's thousands of scattered pages at once, and a commit queues behind them. It omits that sync while a reader keeps it from the last commit, so the
office now arranges that, and writes the pages back in ranges. On a disk that serves one request in 0.3 ms, at 750 rows a second for 45 s:

| | Longest delivery, ms |
|---|---|
| One sync | 419, 825 |
| Ranges of about 32 pages | 181 |
| Ranges that adapt to the last one's duration; not kept | 201 |
