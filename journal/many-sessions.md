# Live deliveries to thousands of offices

## Problem

With 5,000 connected offices, a relay's cores were saturated and p99 lag was 9 to 11 s.

## Method

`ConnectedOfficesBenchmark` runs a store, the sessions and TLS at 12,000 changes a second in batches of 10 ms. Its clients only acknowledge, and
share the process and its four cores. The full harness could not isolate the relay on four cores: the source and its clients took 2.4 of them.

## Where the time went

With 1,000 offices, a delivery of 56 rows took 190 µs. About 70 µs were system calls, TLS and timers. The rest read, parsed and compared
rows that a hundred other offices had just read.

With 5,000 and 8 million rows, the relay fell behind while the JIT compiler warmed up, and never recovered. The guess had been that longer intervals would
amortize the cost. They do not: an office read its masks of each batch four times, merged the batches through a priority queue, and decoded
each row, all from memory that had left the caches. A row then cost 5 µs at any interval.

## Options

| Option | Outcome |
|---|---|
| Share whole chunks, with offices in cohorts that deliver at the same horizons | Not built. No two offices have the same products, and a cohort's common horizon adds lag. |
| An inverted index of each batch by office | Not built. It costs each batch a step for every office that holds a row, connected or not. |
| Decode each row once, in a ring of 32,768, for deliveries of up to 4,096 entries | Still collapsed. After 3 s of lag the ring missed, and larger deliveries took the old path. |
| **The same with a ring of 131,072, up to 32,768 entries, and a sort of packed keys** | Chosen. It recovered from the cold start with 20 million rows, where each office gets fewer rows. That proved less than it seemed: so does 0.3.0. |

A merged update names the union of its versions' changed columns. That can be more than differ between its ends, as in any chunk of several rows.

## Idle sessions

Every batch woke every idle session, which then polled 25 times a second. Waking only the affected ones was not enough: at its next heartbeat, a
session would read the masks of 70 batches to advance its cursor. The ledger therefore keeps the last horizon that concerned each office.
`wait` needs the cursors of unaffected offices too, so they are still woken, at most 10,000 a second.

## Results

5,000 offices and 20 million rows, in consecutive intervals of 10 s from a cold start. One run each, on a busy machine:

| | 0.3.0 | Now |
|---|---|---|
| Lag p99 | 5.0, 3.9, 1.5 s | 4.9, 3.4, 0.78, 0.66, 0.66 s |
| Relay CPU for a delivery, third interval on | 202 µs for 68 rows | 158, 163 and 135 µs for 55, 62 and 49 rows |

**The aim of 0.25 s is not shown.** The relay's threads got 2.4 of the four cores, the clients 0.7, and the compiler and the collector the rest.
That lag needs 24,000 deliveries a second, which at about 125 µs is 3 cores, so a relay with four of its own might just meet it. That was not measured.

What remains of a delivery, by samples: the socket write and TLS a quarter, zstd a seventh, gathering columns a seventh, and masks and merging a
quarter. The first 20 s after a start are as bad as before, because the compiler shares the saturated cores.

## Listing a batch by office

With the clients on four other cores, reading masks was 14% of the links' samples, and 25% while the relay was behind. The inverted index that the table above rejects is
now built on demand: once a sixteenth of the slots have read a batch's masks, so a relay with few sessions never pays for it. A weak reference holds it, because it
is needed for a fraction of a second. A live row now keeps its image in place of its parsed columns: gathering one-row columns cost five cache misses a row, and parsing costs two.

| 5,000 offices, fourth interval of 10 s; one run each on a busy machine | Lag p50, p99 | Relay CPU for a delivery |
|---|---|---|
| Before | 128, 379 ms | 127 µs for 42 rows |
| After, with Netty's leak sampling off too | 112, 270 ms | 106 µs for 38 rows |

A move's batch also has the live changes of its 20 ms, so most uninvolved offices had an entry in it, and each read all 10,000 blocks on its link's thread. A bitmap of slots for each 128 blocks
and kind of mask skips nearly all of them. The uninvolved offices' median lag during a move fell from 250–500 ms to 165 ms. Their p99 is the closure's duration plus about 0.3 s, and did not change.

## An overload that did not end

Twelve busy loops shared the benchmark's cores for 20 s. Thirty seconds later p99 lag was still 24 s. Beyond 11 s of lag the ring of decoded rows missed, and collections cleared each batch's list before enough
offices had read it. A row then cost 5 µs in place of 2, which is more than the cores have at peak load. One pass over a thread's sessions also took seconds, and in an earlier run 910 offices were disconnected for silence.

| Option | Outcome |
|---|---|
| Deliveries in slices of 10 ms, with I/O and timers between them | Kept. The longest silence was 1.5 s under the busy loops, and no office was disconnected. It did not end the overload. |
| A ring and lists for all 45 s | Not built. They would take hundreds of MB, and each office would still read memory that has left the caches. |
| The office that is furthest behind goes first, and its delivery ends at the next multiple of 32,768 entries | Kept. It applies only after a thread has had a backlog for a second, so a slow office still gets fewer, larger deliveries. |

| p99 lag in each 10 s, from the start of the busy loops; 2,500 offices, 7,000 changes a second | | | | | | |
|---|---|---|---|---|---|---|
| Slices only | 8.7 | 15.9 | 19.7 | 14.8 | 13.5 | 14.7 s |
| With shared intervals | 8.7 | 14.1 | 10.2 | 0.6 | 0.5 | 1.1 s |

That is one run each, while the host took 28 to 50% of the processors, more in the first row. With 5,000 offices at peak load and a quiet host, p99 was 15.4, 0.3 and 0.5 s in the three intervals after the loops,
against 25, 27 and 24 s with slices only. With half of the processors taken, the relay never caught up, also without the loops:
it had one core, and needs 2.2. Once the lag passes 45 s, each office needs a scan.
