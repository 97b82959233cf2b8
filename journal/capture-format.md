# Capture format: row images or keys

## Problem

A trigger can journal whole rows, or only keys, in which case the transaction that creates a horizon reads the rows under
its snapshot and stores them. Images have two traps: record order is not version order, and the writer's settings change
the text. Keys avoid the first and were expected to be much cheaper for writers (T10: keep 75% of durable throughput).

## Prototypes

Commit f44d2d7 has the script. PostgreSQL 15, 8 cores shared with other builds (load 2 to 10), so throughput is noisy and
server CPU per transaction is the steadier figure. 300,000 rows of eight columns; durable single-row updates from 192
clients for 5 s; three alternating rounds. "Bulk" is one update of all rows, and "batch" is producing and reading its batch.

| Variant | Transactions/s | CPU µs each | Bulk s | Batch s |
|---|---|---|---|---|
| No trigger | 18,280 / 18,463 / 15,690 | 273–285 | 1.3–1.6 | |
| Keys | 14,436 / 13,657 / 11,149 | 368–399 | 3.7–4.3 | 1.82–1.96 |
| Images, writer's settings (inexact) | 14,251 / 12,257 / 10,802 | 390–447 | 4.5–5.3 | 0.21–0.31 |
| Images, two settings tested | 13,061 / 12,159 / 11,209 | 419–434 | 4.8–6.4 | 0.25–0.28 |
| Images, seven `SET` clauses | 12,994 / 10,462 / 12,158 | 439–493 | 5.8–7.2 | 0.30 |

The guess about keys was wrong. Most of the cost is the trigger call and the indexed insert, which keys pay too: they save
about a tenth of a transaction's CPU, and make the batch six times slower, on the source and on the path of every change.
They also need a trigger body that names columns, which a rename breaks, and a horizon that waits for table locks.

## Decision

Images. `NetChange` cancels equal old and new images, which needs no order. Each table gets the cheapest exact function:

1. Common types: test `DateStyle` and `extra_float_digits`, and set them only for a writer with unusual values. The relay
   normalizes time zones, and cancels images after parsing them.
2. Any other type: eight `SET` clauses.
3. Virtual generated columns (PostgreSQL 18), which triggers do not see: dynamic SQL that evaluates them.

A second run at load 40 to 49 compared the first two with an earlier form of the first, which had two `SET` clauses.
The tested variant in this run had a slightly simpler condition than the product's.

| Variant | Transactions/s, sorted | CPU µs each |
|---|---|---|
| No trigger | 11,884 / 12,027 / 12,716 | 290–298 |
| Two settings tested | 8,956 / 9,118 / 9,716 | 386–446 |
| Two `SET` clauses | 8,365 / 8,432 / 9,283 | 430–466 |
| Eight `SET` clauses | 8,382 / 8,463 / 8,569 | 456–465 |

Two clauses cost almost as much as eight, so testing replaced them. With it, writers kept 66 to 71% in the first run and
76% (medians) in the second. T10 is borderline on a CPU-bound source, and keys (71 to 79%) would be too.

The journal segment's name is written into the function body, and rotation replaces the function, so that writers do not
look up the active segment. The alternative was not measured.

## Contention on the journal's index

On an otherwise idle virtual machine (8 AMD EPYC cores), `capture-cost` gave 66 / 70 / 76%. Variants under `pgbench`, with
192 clients and three alternating rounds of 5 s, located the cost:

| Variant | Median transactions/s | Of no trigger |
|---|---|---|
| No trigger | 23,910 | |
| Empty trigger | 22,176 | 93% |
| The product's trigger | 15,722 | 66% |
| Without the test of settings | 16,165 | 68% |
| Without `SECURITY DEFINER` | 15,935 | 67% |
| Binary images, without the test | 16,162 | 68% |
| No images and no test | 16,793 | 70% |
| BRIN index | 18,703 | 78% |
| No index | 18,588 | 78% |

Images were the wrong guess again. In three samples of `pg_stat_activity`, 53 to 128 backends waited on `BufferContent`:
every writer inserts into the last leaf page of the index on `xid`. BRIN avoids that, but each poll would scan the
unsummarized pages and the whole index. A second run, of four rounds, prefixed the key with `xid` modulo a stripe count:

| No trigger | 1 stripe | 1, no deduplication | 4 | 16 | 64 | 16, testing only `DateStyle` |
|---|---|---|---|---|---|---|
| 23,849 | 15,488 | 15,842 | 17,360 | 17,389 | 18,105 | 17,227 |

The product uses 16, since a read costs one index scan per stripe. `capture-cost` then gave 70 / 73 / 74%. Its control
table had no foreign keys, whereas the captured table has two, so their cost counted against capture. The control now has
the same keys, and the result is 77 / 81 / 82% on one machine and 82 / 86 / 87% on another.
The relay and the clients share the source's cores in these runs.

## Batches that spill to disk

One batch of 3 million updates into a sink that does nothing, four runs, ran at 237,000 to 271,000 records/s with the
capture thread fully busy. Parsing and partitioning took 7.2 to 9.1 s, and reducing the partitions 2.9 to 4.6 s, mostly in
cache misses and rehashing.

| Change | Phase | After |
|---|---|---|
| Decode blocks of 256 KiB on other threads, hash keys without copying them, and write whole blocks | Parsing and partitioning | 3.6–4.3 s |
| 256 partitions instead of 64, and hash tables sized in advance | Reduction | 1.4–2.3 s |

Together they give 483,000 to 584,000 records/s. The changes within a row were not timed separately. `relay-throughput`,
whose 10 million records are one spilled batch and which includes the closure, rose from 233,000 to 364,000 (one run each).

## Other trigger bodies

On a quiet 8-core machine, the triggers add about 0.45 cores to the writers' 1.2 at peak load. These prototypes tried to lower
that. "Guard" tests `pg_column_size` of the rows instead of catching errors, which avoids a subtransaction. "Statement" writes one
record per statement from its transition tables. Times are medians of three loops in one backend. The ratios are from `pgbench`
with 192 clients in five alternating rounds of 5 s.

| Variant | µs per 1-row transaction | µs per 10 rows | Throughput, % of no trigger, sorted |
|---|---|---|---|
| No trigger | 27 | 57 | |
| The product's trigger | 51 | 192 | 71, 72, 73, 77, 78 |
| Guard | 45 | 185 | 73, 73, 74, 76, 97 |
| Binary images, no checks | 41 | 191 | |
| No images, no checks | 40 | 141 | 75, 79, 85, 85, 94 |
| Statement | 60 | 128 | 69, 69, 73, 75, 79 |

More than half of the cost is the call and the INSERT, which no PL/pgSQL body avoids. The guard gains about one point, and would
let an error in formatting a row fail the writer. A statement trigger halves the cost of 10-row statements, but costs more for
single rows, and misses direct writes to partitions. The trigger is unchanged.

`capture-cost` with one relay and 30 offices on the source's machine gave medians of 78.9, 72.0 and 76.3% in three runs, and 64 to
81% over their nine pairs. Captured writers wait as the others do, on WAL writes and their clients; relation extension and
buffer locks are 1.4% of the samples. The feed's session takes up to 0.5 of the 8 cores in these runs.

## The remaining cost

A later series ran `pgbench` with 192 clients on 900,000 of Finvale's prices and on an uncaptured copy, with no relay, in five
alternating rounds of 7 s. The uncaptured rate drifted from 21,600 to 16,700/s.

| Variant | Throughput, % of no trigger, sorted |
|---|---|
| The product's trigger | 66, 69, 72, 75, 77 |
| 64 stripes | 69, 69, 71, 75, 78 |
| No index on the journal, which relays need | 64, 72, 73, 76, 84 |
| One `INSERT` with no checks and no exception block, which is inexact | 62, 70, 76, 82, 85 |

Even the two unusable variants gain at most four points in the median, which is within the noise. The trigger is unchanged.

In three rounds of 10 s, writers kept 66 / 74 / 69% with a relay on the same machine, and 71 / 78 / 74% with it paused. The relay
took 0.18 cores and its session 0.15. Reading the journal costs the source 2.8 µs a record, and the catalog checksum 0.7 ms a poll.
