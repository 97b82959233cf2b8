# The comparison with logical replication

## Problem

T2 asks for a move 10 times faster than PostgreSQL logical replication, 4 times its write rate, and at its highest rate a
tenth of its central CPU and half its p99 lag. docs/benchmarks.md has the method.

## Giving the peer its best schema

These options were judged by reasoning. Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Routing prices | `price_list_id IN (...)` with `ALTER PUBLICATION`, which neither copies nor removes rows | A bit mask in the replica identity |
| Filling `office_id` | A trigger | Writers supply it, and `ON UPDATE CASCADE` maintains it |
| Replica identity | `FULL`, or a second unique index | The routing column extends the primary key |
| Products | A mask maintained from every order line and price, which would serialize writers on popular products | Every office gets the whole catalog |

The last choice favors the peer in a move, in which it writes no products. It also checks no foreign keys at offices.
It costs the peer under load, where each product change reaches all 100 offices.

## Results

`tools/benchmark peer --relays 1 --rounds 1 --seed N` for N = 1, 2, 3. Each round ran the three systems in turn on its
own virtual machine (8 AMD EPYC cores, 32 GiB, PostgreSQL 15.14). Round 1 ran commit d4655e5, and the others 95067e7.
Every run verified 52 offices.

| | Logical replication | SQLite offices | PostgreSQL offices |
|---|---|---|---|
| Move, s | 37.8 / 50.6 / 40.0 | 9.9 / 11.7 / 8.7 | 28.7 / 27.3 / 24.4 |
| Sustainable changes/s | 4,757 / 3,364 / 3,364 | 13,454 / 13,454 / 19,027 | 8,000 / 6,727 / 11,314 |
| Central cores at the peer's rate | 4.53 / 4.56 / 4.21 | 1.42 / 1.48 / 1.19 | 1.32 / 1.25 / 1.16 |
| p99 lag at the peer's rate, ms | 241 / 720 / 280 | 128 / 129 / 126 | 462 / 488 / 234 |

With SQLite offices, the rate and lag targets hold in two rounds of three. The move and CPU targets are missed, and with
PostgreSQL offices all four are. The peer's median lag is below the 10 ms polling interval, and slicerelay's is 62 to 154 ms.

The same command on 5dfdbd4, after the office's pacing and journal changes:

| | Logical replication | SQLite offices | PostgreSQL offices |
|---|---|---|---|
| Move, s | 42.1 / 46.4 / 32.7 | 7.1 / 7.6 / 8.4 | 22.1 / 27.3 / 21.6 |
| Sustainable changes/s | 4,757 / 4,757 / 5,657 | 22,627 / 32,000 / 19,027 | 8,000 / 16,000 / 11,314 |
| Central cores at the peer's rate | 4.53 / 4.63 / 4.17 | 1.25 / 1.31 / 1.27 | 1.32 / 1.39 / 1.39 |
| p99 lag at the peer's rate, ms | 540 / 281 / 568 | 184 / 184 / 194 | 266 / 228 / 446 |

The same command on 52241d7, after the work on [PostgreSQL offices](postgres-office.md). Seeds 2 and 3 ran on slower machines.
Every run verified 52 offices.

| | Logical replication | SQLite offices | PostgreSQL offices |
|---|---|---|---|
| Move, s | 32.3 / 40.1 / 39.8 | 5.6 / 8.3 / 8.6 | 22.1 / 28.2 / 28.4 |
| Sustainable changes/s | 4,757 / 3,364 / 3,364 | 26,909 / 22,627 / 11,314 | 22,627 / 16,000 / 11,314 |
| Central cores at the peer's rate | 4.46 / 4.45 / 4.42 | 1.18 / 1.18 / 1.30 | 1.14 / 1.24 / 1.24 |
| p99 lag at the peer's rate, ms | 289 / 481 / 255 | 182 / 182 / 186 | 185 / 188 / 198 |

- The move takes 5.7 to 5.9 cores in SQLite offices, or 4.4 to 4.7 in the PostgreSQL server and 1.2 in its offices.
- The source alone uses 0.73 to 0.85 cores, and a tenth of the peer's CPU is 0.45.
- The p99 lag is mostly the 160 ms between deliveries, so its ratio depends on the peer's result.
- At each rate that failed with SQLite offices, the writers fell behind, and the source wrote only 25 to 36 MiB/s. With seed 3 that
  happened already at 13,454 changes/s. The cause was not profiled.

The same command on 42201e5, with [80 ms between deliveries](live-deliveries.md#the-interval-with-few-offices). Every run verified 52 offices.

| | Logical replication | SQLite offices | PostgreSQL offices |
|---|---|---|---|
| Move, s | 40.5 / 33.7 / 41.9 | 6.8 / 7.0 / 3.9 | 16.4 / 24.4 / 26.5 |
| Sustainable changes/s | 3,364 / 3,364 / 4,000 | 22,627 / 19,027 / 19,027 | 22,627 / 16,000 / 13,454 |
| Central cores at the peer's rate | 4.02 / 3.96 / 4.78 | 1.19 / 1.19 / 1.49 | 1.15 / 1.24 / 1.30 |
| p99 lag at the peer's rate, ms | 263 / 193 / 679 | 103 / 103 / 104 | 118 / 172 / 203 |

No other run of this move took less than 5.3 s, so the 3.9 s may be a change in that machine's speed between the two systems.

## What limited each figure in the first rounds

- **The move** is bound by office CPU: SQLite offices use 5.8 to 6.1 of the 8 cores during it, and the relay 0.7 to 0.9.
- **The rate.** With SQLite offices, p99 lag jumps from 0.2–0.4 s to about 5 s within one step, and the writers fall behind
  too. Offices then write about 250 to 340 MiB/s to the source's disk, which is the probable cause. With PostgreSQL offices,
  the office processes and their server use 4 to 5 cores.
- **Central CPU.** A tenth of the peer's is 0.45 cores. The source alone uses 0.7 to 0.9, of which the relay's session is
  about 0.1: 0.9 ms per horizon for the catalog checksum, and 1.2 ms to plan and run the journal query. The rest is the
  writers and their triggers. Of the relay's 0.49 cores, the link threads use 0.30, capture with closure 0.08, and the JIT
  compiler 0.07. The target would be missed even with a relay that cost nothing, so this was not optimized.

## Bulk mode for PostgreSQL offices

The largest gap was the move with PostgreSQL offices: 54.6 and 44.0 s, slower than the peer. Among statements above
100 ms, `COMMIT` had 59% of the time, because it runs one deferred trigger per row and foreign key.

A large delivery now sets `session_replication_role = replica`, and validates each affected key with one anti-join before
the commit. An insert then no longer locks its parent, so the referenced tables are locked against other writers. The mode
is used only if the role may change that setting and it would disable nothing local.

| `ApplyBenchmark`, 540,026 rows, one run on a busy machine | Triggers | Bulk mode |
|---|---|---|
| Gain | 20.6 s | 7.5 s |
| Lose | 10.9 s | 2.7 s |

The move fell to 24.4–28.7 s (34.3 s in one further run), and its losers from 21–24 s to 6–8 s. Most of the remainder is
`COPY` maintaining indexes. Dropping them, as in SQLite, would block readers.
