# 12,000 single-row transactions a second

## Problem

The `single-row` scenario achieved 6,204 of 12,000 transactions/s, with the load generator on the source's 8 cores.

## Profile

Two 8-core AMD EPYC virtual machines ran PostgreSQL 15 with `synchronous_commit` on, 200 clients and one relay. Machine A had
8 million rows, and its speed varied by a factor of 1.6 within minutes. Machine B had 40 million.

Machine A reproduced the rate, at 6,300 to 6,800/s, while 14 to 21% of its CPU was idle.

| Guess | Finding |
|---|---|
| Round trips | One for each transaction, which is one prepared statement in autocommit mode |
| `fsync` | 750 to 900 a second, of 0.9 to 1.1 ms. Under 10% of the backends waited for the WAL, and 87 to 91% for their client. |
| The generator's CPU | One core |
| The trigger | 20% of the backends' CPU |
| The generator's lock | **82% of the clients waited for the monitor of `TransactionMix`.** |

Each transaction took that monitor twice. It is held only briefly, but on a busy machine each woken waiter first queues for a core,
which forms a lock convoy.

## Attempts

Transactions/s over 10 s after a warm-up of 17 s, in three alternating rounds. The load is open-loop, so a rate above 12,000
works off the warm-up's backlog.

| Variant | Machine A | Machine B | Generator's cores |
|---|---|---|---|
| Start | 7,600 / 8,200 / 7,800 | 9,600 / 8,300 / 11,000 | 0.8–0.9 |
| "Dispatch the load from one thread over a connection pool", reverted | 8,700 / 8,500 / 8,100 | | 1.2 |
| That with single-row statements that have no CTE and no aggregate | 8,700 / 9,400 / 8,000 | | 1.2–1.3 |
| "Draw load transactions without a lock" | | **13,200 / 13,700 / 13,900** | 0.9–1.0 |
| That with 64 clients | | 12,900 / 11,600 / 11,400 | 0.8–0.9 |

The dispatcher removes the convoy too, but wakes one more thread for each transaction. The lock-free mix is kept. Statements,
their distribution, the number of clients and durability are unchanged. A seed now gives another sequence of transactions.

## Result

With an offered rate of 40,000 and no relay, machine B sustains 17,500 to 17,700/s without capture and 13,700 to 14,300 with the
triggers, which is 78 to 81%.

One run of the scenario had the source and the load on machine A, and one relay and 60 office processes on machine B:
`fleet --rows 5000000 --offices 60 --gainers 16 --losers 4 --moves 1 --moved-prices 30000 --scenarios single-row --seconds 60`.
It achieved 9,264/s, with a lag p99 of 218 ms and 223 ms for the worst office. The ten verified offices were exact. The limit there is
the source's CPU: PostgreSQL used 6.1 cores, or 660 µs a transaction against 470 on machine B, and the harness 1.2.

## The replay without the lock

Removing the generator's lock lowered the rate of the replay, which offers 50,000 changes/s in larger transactions to a saturated
source. Each column is one set of three machines, with one relay and 500 checksum-only clients. A rate above 50,000 includes the
warm-up's backlog.

| Thousand changes/s, and lag p99 | Machines 1 | Machines 2 |
|---|---|---|
| 2a448a6 | 55.3, 0.42 s; 54.4, 0.49 s | 45.3, 0.46 s |
| 42201e5 | 37.6, 1.95 s | 38.6, 0.90 s; 34.8, 1.61 s |
| 42201e5 with the `TransactionMix` of 2a448a6 | 47.5, 1.10 s | 51.3, 0.50 s |

The first guess was the journal view's new expressions for large records. A batch's query took 0.89–0.93 ms with them and 0.72–0.93 ms
without. The generator explains most of the difference, probably because its lock kept many of the 200 clients out of the source.
It stays lock-free, since a load whose clients wait for each other is not open-loop.
