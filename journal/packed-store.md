# A store of packed blocks and packed arrays

## Problem

In 0.3.0, 400 million Finvale rows took 94 bytes a row on disk and 43 in anonymous memory, so a relay did not fit a machine with 24 GiB
of disk. A first load of 5.5 million rows cost 11.5 CPU-seconds. With half of the rows in the page cache and 8 MiB of read-ahead, lag
reached 31 s. The aims were 40 bytes on disk, 20 in memory, 1.5 CPU-seconds, and a backlog of 300,000 records/s.

## Method

`StoreBenchmark` generates Finvale's rows and peak mix without a source, and drives the store, the ledger and the chunk encoder. The same
class runs against the jars of 0.3.0. It had 6 cores of a 32-core AMD EPYC virtual machine whose other cores were saturated, so equal code
varied by up to 30%. Sizes are exact. Text comes from pools of 65,536 values for each type. The benchmark compares no rows; the property
tests, the simulation and the fault test do that.

## The choice: keep row ids, and compress what is adjacent

| Option | Evidence | Decision |
|---|---|---|
| Cluster rows by list or office, and derive a row's set, edge and address from its cluster | A prototype computed 13–15 bytes of memory and 34–36 of disk. A row that changes its owner changes its id, which the ledger stores. Finding a customer's rows takes 2 to 7 ms. The owner depends on the rules, so a rule change would rewrite the store. | Not built |
| zstd blocks of 1,024 rows | 14.3 bytes for a price and 14.7 for a customer's row, but 44 µs to read one old image | Not built |
| Bit-packed blocks with raw text | 16.5 and 28.2 bytes, and 2 µs | Extended with dictionaries, uuids and symbol tables |
| Blocks of 64 consecutive ids, and every per-row array packed in pages of 256 | Below | Kept |

The guess was that the packed arrays would need the clustering. They need only what a source gives by itself: rows that were inserted
together are adjacent. With ids and storage order unrelated to the owner, the store still takes 19 bytes of memory in place of 14. The
closure, the ledger and their tests did not change. The price is that a single first load still visits every page of set ids.

## What each change gained

Bytes a row with 39 million rows, after the build and then after 5 million changes.

| Step | Memory | Images | Page file | Disk |
|---|---|---|---|---|
| 0.3.0 (after 2 million changes) | 46 | 45 | 42, 58 | 87, 107 |
| Blocks, and locations for groups of 64 | 38.4, 38.7 | 14.8, 20.6 | 34.8, 46.7 | 49.6, 67.4 |
| Packed arrays, and integer keys without a hash | 14.0, 14.5 | 14.5, 20.4 | 11.3, 21.5 | 25.9, 41.9 |
| The same with 386 million rows, and 14 million changes | 11.2, 11.9 | 14.4, 16.8 | 10.9, 16.9 | 25.3, 33.7 |

In the last run, garbage had not reached its limit of a fifth, which adds about 3 bytes. The process had at most 20.4 bytes a row of
anonymous memory, with the benchmark's own queue of writes and a profiler in its heap. A build of 1,004 million rows took 11.2 bytes a
row of memory and 14.4 of images, and at most 15.3 GiB of anonymous memory. It wrote no checkpoint and applied no change.

| Shape, 39 million rows | Memory, 0.3.0 and now | Disk under load, 0.3.0 and now |
|---|---|---|
| Interleaved ids | 46, 19 | 106, 48 |
| Random uuid keys | 46, 24 | 201, 91 |

| Change | Measure | Before | After |
|---|---|---|---|
| Writing a code in place if the page has one for the value; measured together with the next change | Changes/s in batches of 12,000 | 130,000 | 160,000 |
| Skipping pages of set ids, sorting primitives, and encoding column by column | A load of 1 million rows | 1.2–1.6 s | 0.7 s |
| Prefetching pages and sets, and reading integer keys from the column | A load of 5.4 million rows | 3.5–3.9 s | 3.0–3.7 s |
| Inverting the sets of ranges that many offices scan (`SlotIndex`), which takes 4 s once | Its scan; the whole load | 1.2–1.3 s; 2.8–3.3 s | 0.34–0.41 s; 2.2–2.3 s |
| Linking several tables in each step of the build | Closure of 386 million rows | 109 s | 80 s |
| Reading a key from its block without the rest of the row | Closure of 39 million rows with uuid keys | 28 s | 19 s |

With the image files evicted from the page cache, the store of 386 million rows applied its first 720,000 changes at 115,000/s, and a first
load took 6.9 s in place of 4.1 s. Lag under a sustained memory limit was not measured again; advising random access alone had cut it from
31 s to 0.6 s.

## What failed

- **A symbol table from a table's first rows.** Text with a sequence number, such as `description of 1234567`, took three times the estimate.
  The table had learned `ion of 1`, and escaped each byte of `ion of 7`. It now comes from a reservoir sample, is trained again whenever
  the rows have quadrupled, and keeps prefixes of its long symbols. The excess fell to 43% with the sample, and to 20% with the prefixes.
  The first guess, that the estimate was overfitted, was wrong: holding out two thirds of its sample changed it by 2%.
- **Packing every array.** Products' set ids are unlike their neighbors and change often, so their pages were expanded and packed over and
  over. Packing took a tenth of the writer's time. Layers with sets of their own now stay plain.
- **Sorting a load by uuid.** Each row then reads a block of its own: 3.7 s for a million rows, against 2.1 s in 0.3.0. Large loads of uuid
  keys now stay in storage order, and take 0.8 s. What that order costs or saves an office was not measured. A move still sorts them, and its first gainer waits 1.4–2.1 s in place of 0.8–1.2 s on one thread.
- **Estimating from `pg_stats.correlation`.** It is near 0 for a table that was loaded in shuffled batches, although each batch is in order,
  so it was not tried. `plan` samples runs of rows instead.

## What it costs

Three alternating runs with 39 million rows. The newer figures include the interning of office sets, and precede the plain layers above.

| | 0.3.0 | Packed |
|---|---|---|
| Generate and load | 6.3, 6.7, 7.5 s | 7.0, 8.1, 8.9 s |
| Closure | 6.7, 6.7, 7.0 s | 8.6, 9.4, 10.3 s |
| First checkpoint | 2.3, 2.6, 2.6 s | 0.9, 1.0, 1.1 s |
| Restart | 0.34, 0.38, 0.45 s | 0.28, 0.28, 0.29 s |
| Changes/s in batches of 12,000 | 249,000, 262,000, 270,000 | 154,000, 183,000, 198,000 |
| Median batch of 120 changes, with the maintenance after its publication | 0.7, 0.7, 0.8 ms | 1.0, 1.1, 1.3 ms |
| First load of 869,000 rows | 0.75, 0.75, 0.78 s | 0.41, 0.48, 0.53 s |

One later pair, with the plain layers, gave 9.4 against 8.4 s for the closure, 204,000 against 223,000 changes/s, and 0.77 against 0.69 ms for a
batch. A list's move took 0.60–0.73 s against 0.43–0.60 s; most of that difference was in the interned sets. With uuid keys, the closure's build
takes 19–23 s against 12 s. So the build and a backlog are slower, and both speed aims are missed.

- One of many first loads of 5.4 million rows takes 0.4 s to scan, 0.3 s to sort and 1.5 s to encode, of which zstd is a third. With the
  collector, that is 2.5 CPU-seconds. On a fleet of real machines, before `SlotIndex`, the scan was 42% of a relay's samples, encoding 26% and
  sorting 9%. Sharing the encoded chunks of price lists would save about 6% by calculation, and nothing under load, so it was not built.
- In a backlog, the writer thread waits for memory. A packed element is two dependent loads where a plain one was one, and packing and
  installing blocks take another tenth of its time. [journal-backlog.md](journal-backlog.md) has the earlier attempts to divide that thread's work.

## A second pass

These figures are from `StoreBenchmark` on four cores of a machine with a load of 10 to 150, with 386 million rows unless stated.

### First loads

| CPU-seconds for 5.3 and 5.6 million rows, alternating, without TLS | Runs |
|---|---|
| Before | 3.09, 3.12; 2.57, 2.66; 2.51, 2.65 |
| After | 1.45, 1.49; 1.89, 1.93 |

The aim of 1.5 is met in the better run only. The changes were measured together; the profile gives their shares.

- **Spans.** The rows of a block pass through the plan and the sort as one address and a mask. The sort fell from 0.33–0.39 s to 0.09–0.12 s. What is left of it is reading each block for its keys.
- **Encoding** reuses its buffers, writes byte planes in a loop that the compiler vectorizes, and gives planes that look random to zstd's fastest level. It fell from 1.4–1.5 s to 0.9–1.3 s. The chunks are 0.5 to 0.8% larger.
- zstd is now a quarter of a load, reading and verifying blocks a fifth, and the scan a fifth.
- **Sharing chunks among offices was not built.** Products, kinds and brands are about half of the rows and all of the text, and each office has its own selection of each block. At peak, the most popular list
  gets some 170 updates a second by calculation, so none of its chunks would last until a relay's next load.

### Build

Edges, child lists and inherited sets are now written a packed page at a time, integer keys are looked up without an image, and the multisets' counting sort is prefetched.
With 39 million rows the closure took 34 CPU-seconds in one run, against 36 and 48 in two earlier ones. The unchanged load before it took 57, 51 and 55. These runs did not alternate, and 0.3.0 was not run again, so parity with it is not shown.

### A mass return

After 1.4 million changes, a catch-up of 40,000 rows took 0.31–0.39 s, two thirds of it in the scan. Catch-ups now share the inverted sets of first loads, and then take 0.18–0.24 s. Building those takes 6 s once, so it
starts at the 24th scan. A catch-up also skips the rows of segments that were complete before its horizon; that gain was not measured alone. Each office still walks the changed pages that
may have its rows, so a return without any scan for each office is missed. It would need the changed rows of the gap as one shared change set.

### A cold page cache

The method was eviction, and not a memory limit: another process called `process_madvise(MADV_PAGEOUT)` and `posix_fadvise(POSIX_FADV_DONTNEED)` on the image files five times a second. The device's read-ahead was 8 MiB.

| Case | Cached | Result |
|---|---|---|
| A real relay with 2.2 million wide rows, uuid keys and 2,000 random updates a second; the office was exact | All | Longest lag 0.33 s |
| The same, two runs of 10 s | At most 6.3% and 4.7% | **1.00 s and 0.48 s**, with 20 kB read for each update |
| The store alone, in batches of 120 changes of the peak mix | 0.1% | Median 8.6 ms, p99 42 ms, 11,700 changes/s |
| The same, requesting a group's rows together while the last group has waited for the disk | 0.15% | 8.3 ms, 49 ms, 14,200 changes/s; one run each |

So the aim of 1 s is just met at that rate, but a wholly cold store has no margin at the peak rate of 12,000. A batch's writes beyond the first 65,536 still read their rows under the write lock. Reading them
ahead would not help with a small cache, which would evict them again; their comparisons would have to be kept, at about 200 bytes of heap each.

### uuid keys

With 39 million rows and a tenth of the changes between two checkpoints, which are the proportions of 400 million, the disk took 68 bytes a row after the build, 85.0 after the equivalent of 14 million changes, and 93.5 after twice
that. **The aim of 85 is missed** under lasting load. The last figure is 48 of blocks, 16 of records and garbage, 21 of pages and 9 of shadow pages. A garbage limit of a tenth would save about 5 by calculation, for nearly twice the copying, and was not tried.

### A backlog

A relay applies each horizon of about 250 records by itself. The store alone takes 3.1 ms for such a batch, or 64,000 changes/s, and reaches 75,000 in batches of 12,000. **The aim of 300,000 is missed**, and the plan for it was wrong: packing
pages, installing blocks and all other maintenance are 9% of the writer's time. The stages are 33%, reading the old rows 18%, the change set 14%, linking 12% and storing images 11%, and about two fifths of all that waits for memory. A pipeline that took reading, the change set and
maintenance off the writer would gain at most 1.7 times, and was not built. The aim needs the stages and the links of one small batch on four cores, or merged horizons; [journal-backlog.md](journal-backlog.md) has the failures of both.
