# A parallel build and closure

The store of [store.md](store.md) built 1.4 million rows/s, kept every office waiting for a second in a list move, and
processed 129,000 to 181,000 mixed changes/s.

## Method

One 8-core AMD EPYC virtual machine, 1,500 offices. Equal code varied by 25% between runs, so smaller differences are judged
by the profile or not at all. Most runs had a sampling profiler attached.

| Name | What is timed |
|---|---|
| Build | A relay from process start, about 3 s, until it is ready. Finvale has 39 to 40 million captured rows, on the same machine. |
| Replay | A relay without connected offices starts from an old checkpoint, and reads 1.8 million records of Finvale's peak mix in 3,200 to 3,500 horizons. The rate is that of the second half. Six moves of 300,000 prices follow, each timed as `Replica.commitBatch`. |
| Large batch | The same 75 s of load at 24,000 changes/s in one horizon, which is 1.03 million net changes |
| Synthetic | `MirrorBenchmark DIRECTORY 50000000 1500` |

## Rooflines

A C loop over 2 GiB, in nanoseconds for each access of each of eight threads:

| Random access | 4 KiB pages | Huge pages |
|---|---|---|
| Dependent on the last | 616 | 378 |
| Independent | 42 | 29 |
| Four adjacent cache lines, independent | 135 | 83 |

One thread alone was at most 27% faster. So the earlier guess that the rate of misses is limited was wrong: latency is the
cost, and a miss that overlaps no other takes as long as twelve or more that do.

- **Move.** It touches about 3.5 million scattered blocks of three or four lines: the products' multisets and sets, their
  parents' multisets, and the sets of those parents' other products. Fully overlapped, that is 0.5 s of CPU, and an estimated
  0.6 s of computation follows. On eight cores the roofline is about **0.14 s**. The design's prototype took 0.25 to 0.44 s on one
  thread, with 240 offices, whose sets fit in one cache line.
- **Build.** The copy saturates all cores at 3.9 million rows/s, and PostgreSQL's text output is 60% of it.
- **Mixed traffic.** 200,000 records/s on one thread allow 5 µs each, or eight dependent misses.

## Attempts

Each is the commit with that subject, measured against the row above.

| Commit | Result |
|---|---|
| Start | Build 23.2–24.5 s (26.1 and 31.5 s profiled). Replay 83,000/s, moves 0.64–0.83 s. Synthetic load 16–30 s, bulk closure 17–23 s, moves 0.73–1.10 s. |
| "Load and evaluate office sets on all processors" and "Cache the decoded inputs of unions", not measured apart | Build 23.1 s. Synthetic load 3.7 s, bulk closure 14.7 s, moves after the first 0.34–0.41 s. |
| "Link children in 4.5 bytes instead of 8" | Build 20.5 and 22.0 s; moves unchanged. See [relay-memory.md](relay-memory.md). |
| "Index a large table on several threads, and copy on up to 16 connections" | Build 19.8 s. Eight cores still use eight connections. |
| "Collect a change set in parallel, and prefetch the inputs of a union" | No gain: synthetic moves 0.42–0.53 s. It loaded the four lines of one set together, so few address translations overlapped. |
| "Share buffer objects among chunks, and overlap address translations" | Replay 22.6 to 19.8 s; its moves 0.54–0.65 to 0.44–0.50 s |
| "Skip a parent's union when its child only gains, or a sibling keeps the office" | Replay 19.8 to 17.1 s; the stages' samples fell by 28% |
| "Decode the batches of a catch-up ahead of their application" | Within noise: 104,000 and 111,000/s against 94,000 and 121,000. Waiting for the source replaced the decoding. |
| "Store and link each table's writes in its own task", with a thread for every 96 rows | 92,000 and 98,000/s. Reverted: waking a thread costs about 90 µs here. |
| "Grow the set heap outside its lock, and cache only shared sets" | Moves 0.59–0.65 to 0.41–0.49 s in adjacent runs; the parent's best run had 0.44–0.56 s |
| "Apply journal batches while the source produces the next" | 96,000–101,000 to 104,000–107,000/s; waiting for the source fell from 15% to 6% |
| "Store and link the tables of a large batch in parallel": the reverted design, with a thread for every 256 rows | Large batch 12.1–13.9 to 10.2–11.3 s, in three alternating pairs |
| "Look up a group of keys in one pass over their chains" | The build's CPU fell by 2 to 7% in three pairs; mixed traffic within noise |
| Transparent huge pages for the store and the heap | No gain in three runs. Touching them first was six times slower on this machine. |

"Index a large table on several threads" had a bug: a build never ended if a missing parent's id lay beyond its table's reserved memory. The
closure's tests passed, and the delivery simulation, which had not been run, found it. With every threshold lowered to one row, so
that small random databases take the parallel paths, 2,000 seeds of `MirrorPropertyTest` pass.

## Results

| | Before | After |
|---|---|---|
| Build, three runs | 23.2–24.5 s | 19.6–20.8 s: 1.9 to 2.1 million rows/s |
| Move, replay | 0.64–0.83 s | 0.39–0.53 s |
| Move, synthetic, except a process's first | 0.73–1.02 s | 0.37–0.49 s; the first takes 0.8–0.9 s |
| 10,000 customers, synthetic | 0.93–1.06 s | 0.58–0.61 s |
| Mixed, synthetic | 137,000–226,000/s, median 147,000 | 149,000–255,000/s, median 220,000 |
| Mixed, replay | 83,000/s | 104,000–107,000/s, before the last two commits |
| Mixed, large batch | | 158,000–176,000 offered records/s |

## What limits it

- **A move is three times its roofline.** 83% of it runs on all cores. Of its wall time, 26% waits for prefetched loads, 15%
  is `ChangeIndex`, 8% waits for the last task of a step, and the rest is spread over decoding, comparing and counting sets.
- **Finvale's mix misses 200,000 records/s.** In the replay, the capture thread spends about 26% on the stages, which include
  the rows that assignments move, 19% on storing images, 18% on linking, 14% on the change set and its index, and 14% on reading the
  journal. About half of that is memory latency. A horizon has 500 changes in many tables, which is too few both for long
  prefetch groups and for threads. Merging horizons in a catch-up would give the large batch's rate, but offices at the skipped
  horizons would then need a reconciliation.
