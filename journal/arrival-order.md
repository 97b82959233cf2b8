# Storing large SQLite tables in arrival order

## Problem

An office with 4.7 million rows gains a list: 300,000 prices and 183,000 products, or 50 MB. It wrote 312 MB of pages, and the checkpoint wrote them
again. Counting the WAL's frames by b-tree showed why. The new products are scattered among 2 million stored ones, so all 198 MB of `product`
changed. Three indexes added 87 MB.

## Method

Real office processes ran **at the same time**, one on each core of a shared AMD EPYC virtual machine, against one relay. The source has Finvale's
pricing tables with 5 million products and 11 lists, of which an office holds 8. Bytes are counted in system calls, and CPU time comes from
`/proc`. The page cache was warm. Equal builds differed by up to 10% in CPU time, and by 1 MB in bytes. The rows were compared with SQL by the
tests, and not in these runs.

## Options

| Option | Pages written by the gain | Judgement |
|---|---|---|
| Key order | 312 MB | |
| A lower fill factor | The same, by construction | Every leaf gets a row, so it is rewritten whether or not it splits. |
| Key order with pages of 1 KiB | 292 MB | Most leaves of 10 rows still get one. |
| Arrival order for every large table | Not built | `price` has consecutive keys within a list. It would only gain a fifth index to write. |
| **Arrival order where keys are scattered** | **158 MB** | 18 MB of `product`, 27 of its new key index, 21 of `price`, and 90 of the other indexes |

The four scattered indexes remain. Each of their leaves gets about 30 entries, and no order of rows avoids that.

## What each change gained

The first four rows still wrote through the WAL, and exclude the checkpoint. CPU times are of a second move, when the code is compiled.

| Change | Gain | Loss of that list | Loss of a list of the first load |
|---|---|---|---|
| 0.3.0 | 312 MB, 1.04 s | 262 MB, 1.02 s | 236 MB |
| Arrival order, with provisional rowids | 158 MB, 0.94 s | 105 MB, 0.87 s | 264 MB |
| Index keys decoded on demand | 0.95 to 0.86 s | 0.82 to 0.78 s | |
| Rows clustered by their first child | | | 108 MB, and 1.65 to 1.26 s just after a restart |
| With direct page writes and pages of 4 KiB, beside 0.3.0 with its checkpoint | 158 MB and 0.89 s, against 624 MB and 2.18 s | 107 MB and 0.69 s, against 523 MB and 1.73 s | 108 MB and 0.76 s, against 472 MB and 1.73 s |

**Provisional rowids.** The merge's earlier path for a hidden rowid sorted whole rows twice, and derived every index entry under the write lock. Now each
row is numbered as it arrives, and the merge of the key's index reveals the few that replace a stored row. Ordering that index by the key alone makes
this one pass, instead of a look-up and then a merge.

**Clustering.** Arrival order alone made the loss of an initially loaded list worse than before, because the load arrives in key order. Sorting all
products by list would have written and read 200 MB more. But a loss needs only that each *page* has rows of one kind. So the rows are permuted within each
chunk of 4,096, by the rowid of the first price that references them, which the sorted entries of `price (product_id)` already hold. That costs a byte of
memory for each row, and 0.5 CPU-s for the load.

With a uuid in every key, in one run each, and with direct page writes and pages of 1 KiB. The bytes of 0.3.0 include its checkpoint.

| MB written | 0.3.0 | Arrival order |
|---|---|---|
| First load, without the sort file | 2,220 | 1,095 |
| Its sort file | 2,660 | 1,120 |
| Gain | 2,203 | 486 |
| Loss of that list | 1,930 | 353 |
| Loss of a list of the first load | 1,741 | 669 |

The gain took 4.1 CPU-s under a profiler, against 7.8 s without one. Such a load is not clustered, since its prices arrive in the order of their uuids and not
by list.

## Costs

| | 0.3.0 | Arrival order |
|---|---|---|
| File | 468 MB | 498 MB |
| First load, CPU with the process's start and the checkpoint | 7.0–7.4 s | 8.0–8.1 s, and 8.5 s with clustering |
| 100,000 look-ups by key, with the SQLite 3.40 of Python | 280 ms | 369 ms |
| 100,000 prices joined with their products | 588 ms | 954 ms |
| A list joined with its products | 864 ms | 1,389 ms |
| The products of 2,000 kinds | 277 ms | 214 ms |
| A scan | 335 ms | 262 ms |
| 500,000 products in key order | 126 ms | 302 ms |
| The gain through SQL, without the checkpoint | 339 MB, 10.5 s | 178 MB, 9.6 s |

A look-up by key costs 1 to 4 µs more. The first load also waits for its last chunk before it prepares any, because the tables' definitions depend on
their keys.

A small slice gains too. With 300,000 products and pages of 1 KiB, a gain writes 70 MB instead of 92 and its loss 18 instead of 44, for the same CPU time.
The first load costs 5% more. The threshold of 100,000 rows was not tuned: such a table has about 10 MB.

## The rowid of an integer key

In key order an integer key is the rowid, and a full-text index with `content='product'` relies on that if its triggers name the key.

| Option | Judgement |
|---|---|
| A generated column named `rowid` | `SELECT *` would show it. |
| Keep the rowid equal to the key until the first scattered gain | An application would pass its tests, and fail months later. It also excludes clustering. |
| Convert a table only at its first scattered gain | That gain costs as much as before, and most gainers of a move are new to it. |
| **Keep key order if an object names the table and a rowid, and return to it when such a full-text index appears** | Chosen. The return is a rebuild through SQL, under the write lock. Queries that name `rowid` cannot be seen, so the changelog tells their authors. |

Objects were first recognized by their text. The usual triggers of an index name the *index's* rowid, so they kept the table in key order, or kept it
from returning to it. SQLite now resolves the names in an empty database (`RowidReaders`). A view or trigger that reads the rowid restores key order too.
That changes every rowid, so it is skipped if a trigger may have stored one, and an index that is filled by key gets a `content_rowid` instead.

The seconds between the creation of such an object and its repair have no fix within arrival order. SQLite has no trigger on DDL, so no code of the office
runs in the application's transaction, and a hidden rowid cannot be aliased or made an error. Key order for all integer keys would close them, and double
the pages that a move writes.

## Existing files

A conversion is a page edit beside other writers: it frees the old b-trees, and builds new ones from their rows. For 2 million products it took 2.3 s,
while a local writer's longest commit took 36 ms. The file grew from 468 to 748 MB, and later moves reuse the freed pages. It keeps the keys as rowids, so
its table is not clustered, and the loss of an initially loaded list writes 266 MB.

Copying in small SQL transactions was rejected by arithmetic: each batch of 20,000 rows would rewrite the scattered indexes.

## The merge's CPU time

A warm gain takes 0.75–0.9 s, and the first after a restart 1.5–1.7 s, of which 0.35 s is the compiler's. **The aim of 0.5 s is missed.** By a profile of the warm one, the
indexes take about 0.35 s, encoding rows 0.16, reads and writes 0.2, sorting 0.07, and collections and compilation 0.09.

Parsing index leaves was a third of the time. A loop that checks and decodes entries of two integers, on 9 million entries:

| ns for each entry | C1 | C2 |
|---|---|---|
| Byte loads | 19 | 10 |
| One unaligned load through a `VarHandle` | 18 | 7 |
| Aligned loads from a byte-swapped copy | 16 | 12 |
| Only the cell's size | 3.4 | 1.6 |

So no faster decoding exists under C1, and keys are decoded on demand. A merge therefore no longer notices keys that are out of order within an index
leaf, which SQLite does not either. An exponential search saved only a third of the 245 ms, because its branches are mispredicted. A scan that compares the
first field's bytes before it saved 0.01 to 0.07 s more, which is within the noise.

Preparing during the reception was not built: the preparation is 0.07 s, and overlapping it saves no CPU time.

## Wrong guesses

- The time was expected to follow the bytes. Halving the pages saved a tenth of the merge's CPU time, since a table's leaf has 40 cells and an index's 330.
- The decoding of keys looked like the cost of `VarHandle` calls under C1. Plain byte loads are no faster.
