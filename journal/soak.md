# Soaks

`tools/fault-test local --scenario testkit/scenarios/wholesale --soak --concurrent-faults 1 --step-seconds 0`, on one 8-core
machine. Each cell is the highest value in MB in each sixth of the run.

| | 1fca60e, 60 minutes | 5dfdbd4, 27 minutes |
|---|---|---|
| Faults; states checked; wrong | 897; 81,421; 0 | 403; 33,241; 0 |
| Relay memory | 463, 429, 439, 492, 482, 466 | 382, 400, 442, 462, 447, 492 |
| Relay disk | 51, 14, 15, 63, 51, 35 | 14, 19, 45, 60, 15, 25 |
| Office memory | 100, 101, 101, 100, 102, 102 | 98, 99, 99, 98, 99, 99 |
| Office disk | 16, 16, 14, 17, 17, 20 | 33, 50, 38, 34, 34, 34 |
| Journal | 15, 11, 14, 11, 14, 15 | 12, 10, 11, 14, 10, 12 |
| Horizon table | 0.8, 1.0, 1.3, 1.9, 2.0, 2.4 | 0.5, 0.5, 0.5, 0.7, 0.9, 1.0 |

**The horizon table has not been shown to level off.** The test's 2 MiB of slack hid its growth in the first run. The guess was
that a source crash every 95 s kept resetting autovacuum's counters, so relays now vacuum the table themselves. In the second run
it stayed level for 13 minutes and then grew again. The guess is therefore at best incomplete; heap and index were not measured
separately.

**The second run failed on a warning.** An office's PostgreSQL crashed during a rollback, and the office's message left out the
cause, so the test could not attribute it to the fault. The office recovered in 5 s. It now reports the driver's error. No test
forces that timing, and the soak was not repeated.

## The cause was the index

Measured separately in a soak with 16 source crashes in five minutes, the heap stayed at 42 pages while the index grew from 4 to 33.
The next guess, that VACUUM skips empty heap pages after a crash, was therefore wrong too. A script that inserts, deletes and
vacuums reproduced it:

| | Index pages after 3, 12 and 24 rounds |
|---|---|
| No crash | 20, 20, 20 |
| A crash after each round | 26, 73, 135, of which 128 were deleted pages that the free space map did not list |

An index's free space map is not in the WAL. After a crash, inserts extend the index until the next VACUUM, and VACUUM never
shrinks an index. An open transaction likewise leaves a heap at its largest size. More frequent vacuums only slow this down.

Relays now vacuum all state tables, and rewrite one that stays above four times the size of its rows. That bounds them whatever
the cause. Rotating the horizons through truncated segments, as the journal does, was rejected by reasoning: one unique index
decides the race for a horizon number, and office states cannot be rotated at all.

The soak now checks heaps and indexes separately, with 64 KiB of tolerance instead of 2 MiB.

## Soaks after the fix

The same command. Both passed. Each cell is the highest value in each sixth of the run.

| | 699d7e6, 55 minutes | 52241d7, 60 minutes |
|---|---|---|
| Faults; of which source crashes; states checked; wrong | 833; 40; 69,481; 0 | 919; 48; 76,035; 0 |
| Slowest convergence | 1.9 s | 2.6 s |
| Horizon heap, KiB | 200, 248, 248, 192, 200, 368 | 232, 216, 240, 336, 256, 256 |
| Horizon index, KiB | 96, 96, 96, 88, 104, 104 | 104, 104, 112, 120, 104, 104 |
| Office states' heap, KiB | 72, 72, 72, 72, 72, 80 | 80 throughout |
| Journal heap, MiB | 10, 15, 13, 9, 9, 11 | 11, 12, 12, 14, 11, 13 |
| Relay memory, MiB | 390, 405, 515, 465, 476, 511 | 404, 482, 510, 550, 655, 596 |
| Relay disk, MiB | 22, 18, 74, 19, 15, 15 | 15, 32, 14, 23, 100, 29 |
| Office memory, MiB | 89 to 92 | 90 to 94 |

**The relay's resident memory passes the check but is not flat.** In the second run, its median in the last quarter was 13% above its
maximum in the first half. In the last 22 minutes, anonymous memory rose from 479 to 542 MiB and was level for the last six. Threads
and file descriptors were level, and the old generation returned to about 70 MB after a collection, so no leak of objects was seen.
Native memory was not broken down.

Each run had one period in which the relay's disk grew by 11 MB a minute and then fell back at once, after about 6 and 10 minutes.
That fits an interrupted transfer, which keeps its row versions for up to 10 minutes so that it can resume. The holder was not identified.

## The relay's memory and disk

The same command, with native memory tracking (NMT) and a copy of `/proc/PID/smaps` every minute. Two soaks shared an 8-core
machine at a time. Figures are resident MiB of the relay that is never restarted.

| | `2a448a6`, minute 3 | minute 23 | `3e3b359`, minute 3 | minute 21 | minute 35 | with four arenas, minute 3 | minute 14 |
|---|---|---|---|---|---|---|---|
| Java heap | 202 | 234 | 228 | 247 | 248 | 206 | 242 |
| malloc arenas | 154 | 227 | 101 | 109 | 111 | 59 | 70 |
| Code cache | 20 | 26 | 16 | 21 | 23 | 16 | 19 |
| Metaspace and other anonymous mappings | 32 | 38 | 36 | 37 | 37 | 36 | 37 |
| Thread stacks | 11 | 11 | 10 | 13 | 13 | 10 | 12 |
| Libraries and the class archive | 40 | 40 | 40 | 40 | 40 | 40 | 40 |
| Mapped row images | 8 | 7 | 6 | 8 | 6 | 8 | 9 |
| All anonymous memory | 433 | 549 | 404 | 439 | 445 | 340 | 392 |

The middle and right columns ran `2a448a6` with only `a3d7b82`, `24fe0ae` and `3e3b359` added to the relay.

**There was no leak.** After 23 minutes the live heap was 50 MiB. The store and Netty's direct buffers together took 3 MiB, and
zstd keeps no context between chunks. Two high-water marks rose:

- **glibc's 64 arenas**, by 73 MiB. Each keeps what its threads have freed. The largest temporary user that NMT showed is the
  compiler, with 21 MiB. One trim returned 94 MiB. Trimming alone, every 10 s, gave 398 instead of 475 MiB at minute 8.
  Four arenas save another 40 MiB.
- **The heap**, by 32 MiB, in steps after bursts. See [relay-memory.md](relay-memory.md#the-heap-grew-with-the-machine).

The heap now stayed at 256 MiB committed. What still rises is bounded: untouched pages of that heap, and compiled code. The
35-minute run passed, with 493 faults and 40,160 states. Its resident median in the last quarter was 0.1% above its maximum in
the first half, instead of 13%. The run with four arenas was stopped after 14 minutes.

**The disk was held by a transfer that nobody could resume.** When a connection broke before the acknowledgement of a small
delivery, the session kept that transfer for the resume timeout, and its plan pinned every later row version. Only the office's
return to this relay released it sooner. `InterruptedDeliveryTest` reproduces the pin. `2a448a6` had one such ramp, from 11 to 37
MiB in 150 s. With the fix the disk never exceeded 14 MiB, in 35 and 14 minutes. An interrupted large transfer or reconciliation
still pins its versions for up to 10 minutes, by design.

## The final soak

An hour on 42201e5, alone on an 8-core machine, passed with 932 faults and 87,195 states, none wrong.

| MiB | Maximum of the first half | Maximum of the last quarter |
|---|---|---|
| The relay that is never restarted: resident memory | 453 | 455 |
| Its disk | 14.1 | 14.6 |
| The office that is never restarted: resident memory | 94 | 92 |
| Its files | 16.7 | 16.7 |
| Journal | 12.2 | 11.5 |
| Horizon table | 0.26 | 0.24 |

That relay's anonymous memory was 388 MiB after 10 minutes and 401 after 60. Compiled code accounts for 11 MiB of the difference.

## With page merges and pending definitions

An hour at 8715b4d0, seed 860754, on one machine with 4 cores, passed: 832 faults, 124,262 page merges and 76,529 office states, none in violation.
