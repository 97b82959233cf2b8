# Rows of many megabytes

## Problem

Chunks were bounded by bytes, but whatever an office read back from its database was bounded by a row count, estimated from the
rows already read. With 1,370 small rows followed by 170 of 10 MB, `verify` ended a PostgreSQL office with `OutOfMemoryError`.

The relay had the same fault across offices. One inserted row of 100 random MB for 26 offices was encoded 26 times at once, on
the links' threads. Connections timed out, and the relay was then killed on a 32 GiB machine that also ran those offices.

## Decision

| Buffer | Bound |
|---|---|
| Stored rows for checked writes | Their sizes are read first, and then 256 KiB at a time. Inserts cost no extra lookup. |
| A PostgreSQL inspection | `COPY TO STDOUT`, one row at a time. A cursor's fetch size must be chosen before the sizes are known. |
| Parked images, in a scan | Those above 4 KiB are fetched singly. |
| The search for orphans after a migration | It reads only keys and referencing columns. |
| Cached statements | Their parameters are cleared. |
| The relay's chunks | A row above 256 KiB is sent alone, from a worker. Those in flight may total a sixteenth of the heap. |

A row above 128 MiB used to stall its offices. It is now sent as a stub: its small values, size and hash. The office parks the stub
like a refusal, so children are held and a later version supersedes it with no new logic. Inventories report the stub's hash, so
audits find no difference. A marker value in place of the large one was rejected, because a `bytea` could equal it.

## Results

The real commands with default settings, one SQLite and one PostgreSQL office, compressible `bytea` values after 1,370 small rows,
on one virtual machine with 8 cores. Each run went through a first load, a live insert, `verify`, a refused update of every row, a
restart, a retry after the fix, and a repair of half of the rows. All ended with the expected row counts and sums. One run each.

| Rows | SQLite office, peak resident | PostgreSQL office | Relay heap after a collection |
|---|---|---|---|
| 1,000 of 1 MB | 260 MiB | 225 MiB | 166 MiB |
| 170 of 10 MB | 517 MiB | 461 MiB | 1,587 MiB |
| 8 of 100 MB | 1,440 MiB | 3,332 MiB | 1,372 MiB |
| 4 of 134 MB, just under the limit | 1,619 MiB | 3,286 MiB | 1,820 MiB |

Much of that is garbage: the last case also passed with the offices' heaps limited to 2 GiB in place of 3. The row for 26 offices
now arrives in 26 s, with 1,091 MiB of relay heap.

Two slow paths appeared on the way:

- Parsing a `bytea` went through an unescaped copy, a `String` and `HexFormat`, without the optimizing compiler. `verify` of 1.7 GB
  fell from over 90 s to 26 s with a table lookup.
- The parked image was in the middle of the exception table, and SQLite reads a whole value to reach a later column. Each report of
  the exception list therefore read every image. With the image last, the retry of 170 rows of 10 MB
  ended after 106 s. Before, it was unfinished after 114 s. The remainder was not profiled.

## Measured again

The peaks above did not recur in ten runs of the same sequence with 1 MB rows and SQLite, whose highest was 106 MiB. No memory bound
had changed since they were recorded. Those runs probably had the heap limiter that polled, instead of waking at each collection;
that was not checked. The live heap is 8 to 13 MiB.

| Peak resident MiB, one run each | First load | Insert and `verify` | Refused update | Retry | Repair |
|---|---|---|---|---|---|
| 1,000 of 1 MB, SQLite | 89 | 93 | 103 | 96 | 99 |
| 1,000 of 1 MiB, SQLite | 88 | 91 | 106 | 95 | 101 |
| 1,000 of 1 MB, PostgreSQL | 85 | 93 | 108 | 113 | 116 |
| 30 of 10 MB, SQLite | 183 | 211 | 242 | 231 | 223 |

The limiter already runs a full collection of about 25 ms for every few rows, so its threshold was not lowered.

**The slow retry was quadratic.** SQLite also reads a whole value to evaluate `image IS NULL` in a result column, and the exception
list is read again after each retry step. `length(image) IS NULL` reads only the record's header. In alternating runs, retrying
300 rows of 1 MB took 14, 12 and 11 s instead of 24, 23 and 20 s. 1,000 rows took 29 s; before, on another machine, they were
unfinished after 120 s.
