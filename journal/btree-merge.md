# Merging sorted changes into SQLite's b-trees

A prototype showed that merging cells into pages takes a quarter of the CPU time of SQL. It handled only integer keys in ascending
order, checked no input page, held 32 bytes for each row, rebuilt every interior page, and decoded rows under the write lock. The
package `sqlitefile` had to remove those limits at no more CPU time. It does so for a gain into a small slice, and is about 30% slower
for a loss and for a large slice.

## The design

| Question | Choice | Reason |
|---|---|---|
| Which pages to rewrite | Subtrees without a change pass to their parent's level unread. One is opened if the cells before it would fill less than 45% of a page. | That one rule replaces splitting, joining and rebalancing. Three updates in different subtrees write three leaves and page 1. |
| Fill factor | 94% | An update that lengthens a row by a few bytes rarely splits a page. It costs 7% more WAL: 74 MiB instead of 69. Other values were not measured. |
| Comparing any key under C1 | Each key has an order-preserving abbreviation of two longs | The same loops over `long[]` serve rowids, integers, text, composite keys and DESC. |
| Where changes wait | In a spill file, as finished cells. Ascending blocks are never sorted. | A move's rows take 45 MB, and an office has 96 MiB in all. |
| Index entries (integer, rowid) | One long each if both fit in 31 bits | They are two thirds of a move's changes. |
| Damage | Each page read is checked for type, exact coverage, key order and key range. Before any merge, all interior pages are scanned for pages that are free or have two parents. | Otherwise a wrong page number in the free list overwrites a page of a local table. |

The scan does not find a free list that names a live *overflow* page, since that needs every leaf. SQLite does not find it either when it
allocates. Memory grows with the file by two bits per page.

## Results

CPU milliseconds of all threads, for the first execution in a JVM with the office's options. Both sides use the prototype's data, row
decoder and WAL writer: 300,000 prices and 210,000 products, with two indexes each. The machine had a load of 60 to 110 on 8 cores,
so differences under 25% are noise. Runs alternate.

| Case | Runs | Prototype: median (range) | `sqlitefile` | Peak RSS, MiB |
|---|---|---|---|---|
| Gain, 370,000 rows stored | 5 | 1,007 (547–1,101) | 979 (600–1,046) | 72 and 60 |
| Loss | 5 | 549 (505–564) | 709 (613–776) | 72 and 60 |
| Gain, 5.1 million rows stored | 3 | 1,563 (1,188–1,673) | 1,997 (1,687–2,036) | 73 and 62 |

Inserting 2,000 scattered rows into the large file takes 30 ms for the scan of interior pages, 73 ms for the tables and 97 ms for the
indexes, compilation included. It writes 26 MiB.

| Stage of the small gain | Prototype | `sqlitefile` | Roofline |
|---|---|---|---|
| Decode, encode and spill, before the write lock | in the next row | 361 | 150 measured by the prototype, and 20 to write 55 MB |
| Tables | 498 | 157 | 55 |
| Sort | 37 | 73 | 10 |
| Indexes | 247 | 119 | 40 |
| References | 58 | 83 | 15 |

The rooflines are estimates for an idle machine: the prototype's measured I/O and checksum, 10 ns for each stored cell, and two
mispredicted branches for each scattered change. The load here made the prototype 1.8 times slower than its own report. Allowing for
that, tables and indexes are within twice their rooflines, and the sort and the references are not.

The remaining gap to the prototype is the spill, which keeps decoding out of the write lock, and the checks. In a profile of the large
gain, parsing and checking every cell of the pages read took about 300 ms. The prototype only searched those pages.

## What each change gained

The first version took 869 ms against the prototype's 644 for the gain, and 722 against 453 for the loss. Figures from a profile are
single runs.

| Change | Before | After | Measured by |
|---|---|---|---|
| Encode packed entries only when they are inserted, and hoist the serial types out of the loop | 32 ms | 14 ms | Profile |
| Read a change's integer value from its abbreviation | 124 ms for references | 85 ms | Stage time |
| Clear a page's gap by a copy, since C1 does not vectorize `Arrays.fill` | 10 ms | under 7 ms | Profile |
| Sort 128,000 entries at a time, and merge the runs without branches, instead of sorting each index at once | 111 MB after a load, a gain and a loss | 97 MB, for about 6 ms | Peak RSS of an office |
| Two read-ahead buffers | 13,701 reads in a loss | 3,198 | System calls |
| Continue the radix sort after a common prefix of text keys | 1,250 ms for 300,000 entries | 160 ms | Stage time |
| Compare such keys by their first different byte | 672 ms for their index | 410 ms | Stage time |

Sorted blocks also overwrite the unsorted ones in the spill file, and key checks read only the rowids of spilled rows. Neither was
timed alone.

## Wrong guesses

- Splitting the merge loop into paths for inserts and deletes, with one call less for each change, gained nothing measurable.
- Nor did keeping the previous key in a local variable while checking the order of a page.
- Reusing a level's own page numbers looked sequential. But the leaves of a tree that has grown alternate between old and appended
  pages, and one read-ahead buffer followed neither sequence.
- Sort arrays within the budget looked harmless. They stay in the old generation after each delivery, until a full collection.
- A comparator's record readers kept each sorter's last sort buffer alive.

## Not tried

- Streaming ascending rows from the spool under the write lock would remove the row spill, at the price of holding the lock while
  they are decoded. It would gain most where new page cache is expensive ([wal-append.md](wal-append.md)).
- One loop that parses, abbreviates and checks a compact index page, in place of three.
