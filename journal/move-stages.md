# Where a move's time goes

The page merge and shared moves took `fleet` from 27.0 to 9.3 s, and [a second round](#second-round) to 6.3 s, against a target of 5 s. This entry has the runs, and what is left.

## Runs

One set of 12 machines, in this order, each with a new first load.

| Commit | First move, s | Second move, s | Peak p99, ms | Offices' cores at peak | First load, s | Verified |
|---|---|---|---|---|---|---|
| c4f6942 | 12.3 | 9.0 | | | 170 | 14 |
| c3b0e8f | 10.9 | 10.3 | | | 147 | 8 |
| c3b0e8f without the machine's queue | 12.8 | 10.0 | | | 133 | 8 |
| 0a2237c | 26.7 | 26.8 | 227 | 20.8 | 168 | 14 |
| f0816a8 | 9.7 | 8.9 | 691 | 26.0 | 131 | 11 |
| 0a2237c | 27.6 | 27.2 | 247 | 21.0 | 179 | 14 |
| b04b28c | 9.7 | 7.2 | 200 | 24.4 | 150 | 56 |
| 0a2237c | 27.2 | 24.1 | 215 | 21.1 | 171 | 14 |
| b04b28c | 9.9 | 7.7 | 198 | 24.4 | 145 | 14 |

The manual's fleet figures are the last six runs. Its `large-fleet` and peer figures are from f0816a8, those after a restart from b04b28c,
and most of the small rig's from eff8b9a.

## Stages

| Stage | Measured | Roofline | What was tried |
|---|---|---|---|
| Commit to the median first message | 0.5–0.6 s; 0.8–1.0 in a relay's first move | 0.2 s | [Shared moves](shared-moves.md), [relay stages](relay-stages.md) |
| From there to the last chunk | 2.3–3.7 s | Plain TCP took 2.5–5.3 s on a second set of machines | [Transfer order](transfer-order.md) |
| One gain's CPU | about 1 s | 0.22 s | [Page merge](page-merge.md), [b-trees](btree-merge.md), [WAL](wal-append.md) |
| The fullest machine: 36 merges and live traffic | 48 CPU-s, so 6 s | 1 s, plus live traffic | [Offices in use](offices-in-use.md) |

The office's CPU is the only large stage far from its roofline, and its profile is flat: no Java method has more than 3% of the machine's
time. The largest single item is the kernel's allocation of fresh pages, at 11%. The slowest machine ends 0.6 to 2.1 s after the next.

## First loads are checkpointed at once

At f0816a8, peak load just after the fleet's first load had a p99 of 691 ms, and 9 s at the worst office. Checkpoints are postponed while
offices queue, so all 187 of the slowest machine ran in the first 30 s of live traffic, at over 600 MB/s each way. Not postponing a first load's
checkpoint restored 200 ms, and made the first load about 15 s longer.

## Unexplained

- Offices use 24.4 cores in the first minute of peak load, against 21 before. Live deliveries may now be compiled only then, since the load no
  longer uses SQL. A later minute was not measured.
- One machine loaded 659,000 rows a second at eff8b9a, and 478,000 and 532,000 at b04b28c. In process, the later commit was the faster.
- Dropping a column of `product` took about twice as long as with the release on the same fleet. One office machine's disk filled during that run.
- With PostgreSQL offices, the sustainable rate is 2.8 to 3.4 times the peer's, where the release had 3.4 to 6.7 on other machines and seeds.
  The catalog check of each delivery has grown, and was not timed.

## The test suite's time

Class loading and C1 take about 40% of the system tests' CPU time. A class data sharing archive, trained once by the test JVM, cost 45 s before
the first test on a busy machine, and saved too little in two further tests to measure. It was not adopted.

## Second round

`fleet --moves 3 --seed 2027` on another set of 12 machines, in this order, each with a new first load.

| Commit | Moves, s | Last loser, s | Offices' cores at peak | First load, s | Verified |
|---|---|---|---|---|---|
| 0a2237c | 30.1, 24.7, 31.0 | 6.7–7.8 | 23.6 | 222 | 10 |
| 905589a8 | 6.6, 6.1, 6.8 | 2.4–3.4 | 24.7 | 147 | 56 |
| 0a2237c | 24.3, 22.8, 24.7 | 6.0–7.5 | 20.9 | 198 | 10 |
| 97d58ab2 | 7.0, 5.2, 5.8 | 2.3–3.3 | 25.9 | 154 | 56 |
| 0a2237c | 27.0, 24.5, 25.1 | 6.0–6.6 | 24.0 | 204 | 10 |
| 97d58ab2 | 8.0, 5.6, 6.3 | 2.3–3.2 | 27.3 | 137 | 56 |

The medians are 6.27 and 24.73 s, so the gain is 3.9 times, against a target of 4.

| Stage | Measured | Roofline | What was tried |
|---|---|---|---|
| Commit to the median first message | 0.42–0.56 s; 0.71–0.81 in a relay's first move | 0.2 s | Nothing new |
| From there to the last chunk | 1.7–2.0 s; 2.5–3.1 in a first move | Plain TCP was not measured on these machines | Byte planes, which saved 19% of the bytes ([merge passes](merge-passes.md)) |
| One gain's CPU, replayed | 0.61 s | 0.22 s | [Merge passes](merge-passes.md) |
| Last chunk to the last commit | 2.6–4.8 s | 1 s on the fullest machine | [Shared checkpoints](shared-checkpoints.md) |

The office machines are saturated from the first chunk on, two thirds in user mode, and the fastest ends after 2.8 to 4.1 s. One gain
is still 2.8 times its roofline.

## A retry pass starved deliveries

`LargeRowsTest` timed out on a busy machine, as it had once before, when that was put down to the load. That was a wrong guess. A pass over
60 parked rows of 1 MB took longer than the 5 s between the starts of two passes, so the next was due at once, and the office read one message for each pass.
Seven concurrent copies of the case had not finished after 70 s. With 3 s between passes, all seven passed in 59 s.
