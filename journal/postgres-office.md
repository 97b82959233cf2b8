# Making the PostgreSQL office fast

## Problem

With PostgreSQL offices, the move of [the comparison with logical replication](peer.md) was only 1.5 to 1.9 times faster than
the peer's, and the sustainable rate 1.7 to 3.4 times higher. The targets are 10 and 4.

Machines A and B are virtual, with 8 AMD EPYC cores and PostgreSQL 15. B is about a quarter slower. **Each figure is one run**
unless it is a range, and repeated moves differ by up to 2 s.

## Roofline of the move

Each of 25 gainers inserts 100,000 prices and 80,000 products, with three indexes on each table, and each of 25 losers deletes
as many. A gainer's database was dumped after a move, and the same rows were written from local files by `psql`: on idle
machine B, with no foreign key check, no autovacuum and no live traffic.

| Work | Seconds | Core-seconds | WAL, MB |
|---|---|---|---|
| Gainers with text `COPY`, and losers | 22.1 | 91 | 2,129 |
| The same with binary `COPY` | 21.0 | 79 | 2,129 |
| The same, eight gainers at a time; three runs, an hour later | 20.6–25.6 | 78–86 | 2,129 |
| Losers alone | 4.0 | 16 | 744 |
| Gainers alone, text | 17.0 | 70 | 1,385 |
| – binary | 16.7 | 62 | 1,384 |
| – binary, prices in product order | 16.6 | 60 | 1,380 |
| – binary, eight at a time | 13.5 | 46 | 1,384 |
| – binary, four at a time | 14.7 | 44 | 1,384 |
| – binary, plain indexes dropped and rebuilt | 8.6 | 33 | 841 |
| One gainer | 0.9 | 0.9 | 55 |

A tenth of the peer's time is 3 to 5 s. The server alone needs at least 60 core-seconds on 8 cores, so **bare `COPY`
misses that target too.** The peer writes no products, which are 45% of these rows. Rebuilding indexes is the
only variant that moves the floor, and it was rejected because `DROP INDEX` blocks readers until the commit.

## Changes

`tools/benchmark peer --relays 1 --systems slicerelay-postgresql --rate 4757`, modified to run fixed rates and sampled with `perf`.
Each row includes the earlier ones, and also the unrelated commits that landed between them.

| Build | Machine | Cores at 4,757/s: server, offices | p99 at 16,000/s | p99 at 19,027/s | Move |
|---|---|---|---|---|---|
| Before, with `pg_stat_statements` loaded | A | 1.85, 1.89 | | | 24.4 s |
| | B | 2.18, 2.22 | | 4.2 s | 30.6 s |
| "Send values to PostgreSQL offices in binary" | B | 1.92, 2.16 | | 3.7 s | 28.9 s |
| No blocking poll for notifications after a commit | A | 1.62, 1.67 | 622 ms | | 20.8 s |
| | B | 1.93, 1.81 | | 3.9 s | 30.6 s |
| "Save two round trips in each PostgreSQL delivery" | A | 1.48, 1.54 | 693 ms | | 22.1 s |
| | B | 1.59, 1.74 | | 2.7 s | 30.1 s |
| `fillfactor = 85` and eight `COPY` sessions at a time (not in the next row) | A | 1.40, 1.59 | 398 ms | | 20.4 s |
| | B | 1.77, 1.79 | | 3.8 s | 30.2 s |
| "Queue large deliveries to PostgreSQL offices" | A | 1.44, 1.15 | 714 ms | 663 ms | 19.1 s |
| | B | 1.63, 1.35 | 856 ms | 895 ms | 27.1 s |

Queuing cannot affect live traffic, so the last row's gain there comes from the changes that both office databases share.

- **Binary values.** `COPY` is binary where every column allows it, arrays are binary and typed, inserts of under 512 rows use a
  prepared statement in place of `COPY` in a savepoint, and plans are generic. `ApplyBenchmark` against the parent commit: gain
  7.5 to 6.6 s, first load 2.7 to 2.4 s, 1,000 live deliveries 4.3–4.8 to 3.7–3.9 s. The first version stored 7 as 3.5e-323 after a
  local `ALTER TYPE` from `bigint` to `float8`, because binary `COPY` names no types. Each `COPY` now checks them.
- **Round trips.** A live delivery at the peer's rate has 2.3 chunks, and took about 9.5 round trips. It now takes 5.3: one for each
  chunk, the catalog version, the position and the commit. A single round trip was not built. The driver pipelines different
  prepared statements only as one multi-statement text, and each combination of tables would get plans of its own.
- **Fill factor.** HOT updates of prices rose from 91–95% to over 99% on A. The effect on lag is within the noise of B.

## Snapshots

`tools/benchmark breadth`, about one million rows, on a third machine. In the last run it was about a third slower at everything.

| Build | Integer keys: SQLite, PostgreSQL | Composite keys |
|---|---|---|
| Binary values | 4.5 s, 6.3 s | 6.7 s, 16.3 s |
| "Validate new foreign keys with hash joins, and stream each COPY" | not run, 8.3 s | not run, 12.0 s |
| All changes, those to SQLite loads included | 6.8 s, 12.0 s | 9.4 s, 16.4 s |

A snapshot into PostgreSQL still takes about 1.8 times as long as one into SQLite. These runs show a gain only for composite keys,
and do not exclude a loss for integer keys.

- **Validating new foreign keys** took 6 of the 16 s. The tables have no statistics yet, so nested loops are now disabled there.
- **Streaming each `COPY` in parts of 500 rows** overlaps encoding with the server's work. In three alternating runs of
  `ApplyBenchmark`, a text `COPY` fell from 4.2–4.6 to 3.7–4.0 s. A binary one did not change: 4.9–6.1 against 4.9–5.5 s.
- **`COPY FREEZE`** gained nothing in `psql` on a million rows: 2.2–2.9 against 2.2–2.4 s. It would also show the rows to older
  snapshots.
- **Adding the primary key after the rows** saved 0.5 to 1.1 s per million in `psql`. It is not built: the checked path needs that
  index as soon as one chunk fails. Other indexes and foreign keys were already built afterwards.

## What limits it now

In the full comparison, the move took 22.1 s on A and 28.2 s on B, where the floor is 21 s. That is 1.4 to 1.5 times faster than the
peer, so the ratio did not improve. The sustainable rate was 4.8 times the peer's on both, and 3.4 times on a third machine.

- **The move** is index maintenance and WAL. The server uses 4.7 cores, of which live traffic needs about one. The largest symbols
  are `_bt_compare` (5–6% of the machine), the kernel's page allocation (4–6%), buffer lookups (3%) and WAL insertion with its locks.
- **The rate** is bound by the machine's CPU. At 19,027/s the office server takes 3.0 cores, the source 2.1, offices 1.2 and the relay
  0.5. Of the server's running backends, about 30% are in `COMMIT`, which runs one query per row and foreign key, 35% update prices
  and products, and 18% are autovacuum workers. Set-based checks for small deliveries are untried. They need
  `session_replication_role` for the whole session, since each change of it discards all plans.

## Refusals in bulk

`ApplyBenchmark TARGET refusals`: 540,000 rows, of which a `CHECK` constraint refuses 300,000. Up to four runs shared a machine.

| Build | Database | Delivery | Retry pass | After the fix |
|---|---|---|---|---|
| Before | SQLite | 21.1 s | 11.5 s | 25.8 s, 2,083 MiB written |
| "Index pending changes by label" | SQLite | 22.2 s | 10.4–12.1 s | 13.8–14.4 s, 630–680 MiB |
| "Find refused SQLite inserts without a savepoint for each" | SQLite | 20.8 s | 7.8 s | 13.7 s |
| Before, on another machine | PostgreSQL | 240 s | over 150 s, not finished | |
| "Find refusals in PostgreSQL with a loop in the server" | PostgreSQL | 38 s | 16–18 s | 18–19 s |

PostgreSQL was by far the worst, and had not been measured. Each refused row cost four round trips and an entry in the server's
log, which grew by over 300 MB. A failed part of 256 rows is now tried row by row in a `DO` block, which is rolled back, and
the rows that passed are written as one batch. Unique violations still take the slow path.

In SQLite, the pending changes had two indexes in hash order, and their zigzag keys did not sort either. The remaining profile is
flat: Java 27%, SQLite 26%, the kernel 24%, mostly reading pages that the small cache lacks, and the JVM 17%.

## Checking references by value

An office of 4.7 million rows gains 300,000 prices and 183,000 products. Bulk mode then scanned `price` and `product` twice each for orphans, which
took 7 s beside 18 s of `COPY` in one run on a busy machine. The cost followed the stored tables, so smaller deliveries could not use the mode at all. Any
trigger or foreign key anywhere in the database also disabled it.

Figures are CPU seconds of the office's backend, with `shared_buffers = 1GB`, after a checkpoint, each on a fresh copy of one loaded database. The
machine's host took 0 to 44% of the processors, which inflates them by up to a half, so compare only within a row.

| Step, one run each | Office | Bare `COPY` beside it |
|---|---|---|
| One lookup for each value that is neither known nor inserted by the delivery, chunk by chunk | 9.0 | 6.6 |
| Windows of 16 chunks, with sorted rows and sorted `= ANY` lookups | 6.6 | 7.0 |

- **The wrong guess** was that fewer lookups would suffice. Unsorted, 294,000 of them took a sixth of the time. A profile of bare `COPY` has 40% in four
  functions of the b-tree's descent, which wait for memory. So order matters more than count.
- **Sorting alone**, in `psql`, two runs: prices in the order of their products took 3.2–3.3 s in windows of 65,536 rows, against 4.0 s in key order. Their
  foreign key triggers took 4.9–5.1 s against 6.5–6.7. One sort of all rows was no better (3.5–3.8 and 4.6–4.9), so no external sort was built.
- **`= ANY` of an array** took 0.41–0.46 s for 117,000 values, and an anti-join of its elements 0.57–0.66.
- **Deletes.** Sorted prices lie scattered in their heap pages, which made deletes by key slower. Runs of consecutive keys are now deleted as ranges.
- **Without the grant**, nothing avoids the server's trigger for each row and foreign key. Only a superuser can disable one, and dropping the constraint
  blocks readers. They are two thirds of the time, as in bare `COPY`.

Release 0.3.0, the new build and bare `COPY` then ran in turn, while the host took little. Each figure is one run, and two figures are two price lists.

| Backend's CPU, s | Bare `COPY` | 0.3.0 | New |
|---|---|---|---|
| Gain, with the grant | 5.3 | 6.8, 7.3 | 5.2, 5.6 |
| Loss, with the grant; the bare statements check nothing | 1.0 | 2.2, 2.2 | 1.4, 1.1 |
| Gain, without | 14.9 | 14.4 | 11.9 |
| Loss, without | 3.3 | 3.9 | 3.5 |

The office process pays for it: a gain with the grant takes it 2.1 s of CPU instead of 1.0, and the server waits for most of that. So the gain's wall time
fell only from 7.4–8.2 to 6.7–7.1 s. Reusing the windows' buffers removed a full collection for each window, with no effect that the machine's noise let
show. Preparing the next window on a second thread is untried.

## Beside logical replication again

The full comparison needs 8 cores, so it ran once at a quarter of its size on four shared ones, with `--rows 460000 --offices 24 --moved-prices 30000 --gainers 6 --losers 6 --seconds 5`.
The move took 8.5 s with logical replication and 4.0 s with PostgreSQL offices, which misses the aim of three times. Of the former, 3.7 s are its transaction at the source.

The first attempt for the offices gave no move: the search found no rate at which lag p99 stayed within a second while the load was also reached. It was 1.2 s at 1,000 changes a second,
where the offices' server used 0.9 cores and their processes 0.5, against 0.4 for all subscribers. The second attempt omitted that search, and moved under the same load as the peer.

On a quiet host, and without the search, the move took 3.4 s with logical replication, 3.1 s with these offices and 2.6 s with those of 0.3.0, one run each. So at this size the release shows no gain
over 0.3.0. That was not profiled.

For a large move, what stands in the way is the server's own work. In three alternating runs of a gain of 483,000 rows, the office cost its server 0.95 to 1.01 times a bare binary `COPY` with the grant, and
0.83 to 1.03 times without. So a faster move needs fewer rows or indexes, and the peer's move writes no products.
