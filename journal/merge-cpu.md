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

A merge's kernel time fell from 480–520 to 150–170 ms. On the slow disk of 50 MB/s the same change was a loss:

| Slow disk | Gain, s | Loss, s | MB read; seeks, in a gain |
|---|---|---|---|
| Page cache | 7.9 | 7.4 | 115; 233 |
| `O_DIRECT` | 9.7, 10.1 | 10.4, 10.7 | 145; 470 |
| `O_DIRECT` until three reads were below 60 MB/s | 8.1 | not timed | 117; 224 |

The check of foreign keys reads an index a second time, which the cache had hidden. On a fast disk that is now 24 MB more for a gain, and 58 MB for a loss.

## Other changes

| Change | Effect by itself |
|---|---|
| A leaf is searched from an interpolated position, with one load for both fields, in place of a scan and two decodings | 165 to 75 ms |
| The walk marks children in words, and checks a level at once. The prefetch only requests the lowest interior level. | About 100 to 30 ms |
| 12 turns for merges on 4 cores, in place of 6 | The last of 8 commits came 1.7–1.9 s after the last chunk, in place of 2.3–2.7. The last two merges had left two cores idle. |
| No delay of other offices' acknowledgements during a move | 90 ms less lag. By calculation it had saved 0.07 cores. |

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
for over 500 rows. It also searches interior pages without parsing them, and reads no leaves of tables.
