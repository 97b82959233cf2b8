# Fewer passes in a page merge

## Problem

A gain of 300,000 prices and 215,000 products cost an office about 1 CPU-second, against a roofline of 0.22 ([move stages](move-stages.md)). Its rows were
encoded, written to a sort file, and read back, although the relay had sent them in key order. The aim was half the CPU time. **A gain got 19% cheaper in alternating runs and 37% at best,
and a loss 10% and 20%.**

## Method

The deliveries of two offices of a run with 30 million rows were recorded: the first load, live deliveries, and the moves. Several JVMs with the office's
options replay them on an 8-core virtual machine, and start each large one together. That excludes TLS and writing the spool. Figures are CPU ms of a whole
JVM. One machine's speed changed by a factor of 2.4 within minutes, so only neighboring runs compare.

| Replay | Before | After |
|---|---|---|
| 16 gains under a profiler, with little recently freed memory | 1,044 | 657 |
| 36 gains, three alternating runs | 771, 698, 762 | 565, 644, 608 |
| 36 gains, while the machine was fast | 375 | 298 |
| 8 losses under a profiler | 578 | 463 |
| 12 losses, three alternating runs | 463, 587, 412 | 414, 502, 398 |
| MB written by a gain | 124 | 80 |
| Peak resident MiB of a replay | 81–83 | 88–89 |

The replay's peak is in its first load, which was recorded unsorted. Real offices peaked at 95 MiB.

## What each change gained

Shares are of the first replay's profile.

| Change | Gain |
|---|---|
| Chunks in key order stay in the spool. Before the lock, only keys and indexed columns are decoded. | System time from 376 to 87 ms, or from 153 with recently freed memory |
| A Zstandard frame for each column, which makes that partial decoding cheap; numbers of a fixed width | 11.0 to 9.9 MB on the wire. An [earlier attempt](page-merge.md) decoded everything twice, and gained nothing. |
| Numbers in byte planes, with a frame for each plane | 9.9 to 9.1 MB. Decoding took 44 ms before both changes, and now 31. |
| Dates, timestamps and decimals converted in one loop for each column | 100 to about 60 ms |
| Packed index entries merged with a page's cells in one loop; reference checks skip repeated values | 722 to 657 ms, although only the second run had the office's full collections |
| A record's header as one word | Within the noise: 304 to 298 ms |
| Reusing the catalog of the SQL path; one byte for each spilled entry of a repeated value | Not timed alone. A loss writes 30 MB instead of 33. |
| C2 for seven groups of small methods only | Rejected: 1,157 instead of 655 ms, and 13 MiB more |
| `-XX:C1MaxInlineSize=70`, transparent huge pages, `-XX:UseAVX=2` | None |
| `-XX:-UseCompressedOops` | 605 instead of 655 ms in one run; not repeated or adopted |

The write lock now covers the encoding of rows. It lasts about 0.45 s of CPU time, and the preparation 0.1 s.

## Real offices

One office machine of `fleet`, with 22 and 28 gainers, and a second machine for the source and one relay. Each row is one verified run of four moves.

| Build | Moves, s | Last loser, s |
|---|---|---|
| Before | 6.6, 6.8, 5.7, 6.4 | 3.6, 2.2, 2.6, 2.0 |
| After | 6.1, 6.0, 4.9, 5.2 | 3.0, 2.9, 2.2, 2.2 |
| After, a later run | 5.7, 5.8, 4.2, 5.8 | 3.3, 2.7, 1.9, 2.2 |

"After" includes two changes of the schedule, which were not measured alone. A gainer postpones its next delivery, which has 2,000 to 4,000 rows and reads uncached
pages, for up to 2.2 s while others merge. A loser occupies two turns.

A profile of that machine during a move of 5.9 s, before those two:

| Part | CPU-s | For each of 35 merging offices, ms |
|---|---|---|
| Merging offices: Java | 13.8 | 390 |
| Their writes and reads | 5.0 | 140 |
| Their compiler | 2.1 | 60 |
| Their collections | 1.5 | 43 |
| Their Zstandard, SQLite, TLS and the rest, with busy kernel threads | 8.2 | 230 |
| Live traffic of the other 152 offices | 8.6 | |
| Idle | 6.6 | |

**Preparing while chunks arrive** (commit 6a2aee38, reverted) would use the 1.5 to 6 CPU-s that are idle during the transfer. On that machine the moves then took
3.1 to 4.1 s, but losses, which it does not affect, were faster by the same factor of 1.5. On another machine, they took 5.5 to 7.3 s beside 5.3 to 8.2, and an office
peaked at 98 MiB.

With a local column and a text index on both tables, a replayed gain takes 960 ms. The moves after `local-indexes` took 13.8 and 18.8 s. That machine was
already saturated before them, probably by the audits that a new index requests.

No whole pass is left that costs more than 5%. The Java time is C1's code for about 4 million values and 2.7 million cells.

## First loads

The relay's parallel copy leaves rows slightly out of order, which was harmless for SQL. A page merge sorted the whole load in its file, where 43% of a
snapshot's CPU time was the kernel's.

| 13.8 million rows, one run each | First message to commit, s | Rows/s from process start |
|---|---|---|
| Unsorted | 24.4 for the merge alone | |
| The relay sorts every large run, on all cores | 12.6 | 808,000 |
| Index entries are sorted while chunks arrive | 11.6 | 852,000 |
| A second thread encodes the rows; commit 776b9345, reverted. Three replays took 3.9–5.0 s with it, and 3.6–4.6 without. | 13.5 | |
| The relay encodes four chunks at once: the transfer takes 2.3 s instead of 5.6. Unlike the first three, this run had no profiler. | 7.3 | 1,248,000 |

The first load of 187 offices on one machine is limited by starting their JVMs, which took the first 68 of 130 s.

## Other keys

| Change | 1 million rows with text keys, user ms | Composite keys |
|---|---|---|
| Before | 3,515 | 3,705 |
| Rows stay in the spool, so keys are encoded three times; under a profiler | 3,740 | 4,475 |
| Tied keys are compared while they are parsed, and a cursor keeps its runs in a sorted array instead of a heap | 3,185 | 3,310 |
| Runs are merged once before the lock, instead of for the reference check and again for the index | 2,990 | 3,100 |

The snapshot of `breadth --rows 2000000` takes 4.3 s with text keys and 4.1 s with composite ones, against 6.5 and 6.4 s for 0a2237c, in one run each. That
includes starting the JVMs.

With a uuid in every key of the recorded office, a gain takes 1.9 CPU-s as a merge and 5.5 through SQL, and a loss 1.4 and 14.6. Abbreviating such keys
with two loads then saved 4% of the gain and 14% of the loss. Their index entries still make a sort file of about 100 MB.

## CHECK and triggers

SQLite evaluates `CHECK` and `STRICT` for a merge, on a copy of the table in a scratch database. A trigger still sends its delivery to SQL. Its effects would
have to be captured in a trial transaction, and merged into local tables, whose b-trees a merge never writes.

## Wrong guesses

- The sort file was taken for a third of a gain. It is only while the guest must get new pages from its host.
- The test of the byte planes passed while chunks were corrupt: a frame was compressed before its later planes were written. The test now checks that a part
  is final when it is announced.
