# A move costs its rows once

## Problem

A relay handled a move as separate rows, and then again for each office.

- Each gainer read, parsed and encoded its own 210,000 of the same 300,000 products. That took 2.5 to 3.5 s on eight cores.
- A plan visited every row through a hash map, wrote its address, and sampled the order.
- A batch named an old and a new office set for each row, so every replaced set stayed allocated for 45 s. Assigning a list to 60
  offices one by one grew a relay by 2.8 GiB.
- Above 700,000 entries, which is two lists, a batch had no masks, and each office tested the sets of all entries.

## Design

| Part | What it does |
|---|---|
| `ChangeSet` | Has two masks for each office and 64 entries, and no set ids. Equal neighboring masks are stored once, and the entries are bit-packed. Replaced sets are freed after each commit. |
| `BatchMerger` | Merges an office's batches by row. It skips the runs of a move that no other batch touches. |
| `SharedRows`, `SortedEntries` | One table's entries of a batch, sorted by key once. |
| `SelectedGroup` | A plan's rows as a bitmap over those. |
| `SelectionEncoder` | Parses blocks of 512 rows into columns once, and gathers each chunk from them. A group that several plans have is encoded once. |

A row that a neighboring batch changes for the office leaves the selection, and follows it in a short list. So do rows above 8 KiB.
A chunk contains only the selected rows, so P6 holds as before. Large updates take the same path.

An office lists its rows instead if it needs less than a sixteenth of a range, if at most two offices need it, or if the memory budget
is exhausted.

## Method

`MoveBenchmark DIRECTORY 16000000`: 1,500 offices, a move of 637,000 entries, and the plans and chunks of 66 gainers and 14 losers. The
machine was overloaded, so the figures are CPU time without the compiler and the collector. The variants in one row of the first table ran at the
same time. Equal code varied by up to 50% between runs. For "before", the benchmark encoded the prices once, as the chunk cache nearly did.

| Second and third move of a process | Before | After | Roofline |
|---|---|---|---|
| Closure and change set, s | 1.8–2.7 | 1.9–2.3 | 1.1, from [parallel-closure.md](parallel-closure.md) |
| 80 plans, s | 1.1–1.6 | 0.3–0.8 | 0.15: reading 600,000 keys, and a bit for each of 42 million rows |
| Their chunks, s | 6.6–7.6 | 2.4–2.7 | about 1.4: compression is 37% of the samples, plus 4 ns for each of 90 million values |
| Bytes, MB | 282 | 273 | |

| First move of a process | Before | After |
|---|---|---|
| Closure, plans and chunks, s | 5.4, 2.7, 10.3 | 6.3, 1.2, 5.0 |

| 20 offices, second move | One list | Eight lists |
|---|---|---|
| Entries; planned rows | 0.64 million; 10.5 million | 3.0 million; 59 million |
| Closure, plans and chunks, s | 1.6, 0.44, 0.7 | 5.3, 1.7, 1.9 |

| Assignments one by one, without the membership log | Live heap, MiB | Store, MiB |
|---|---|---|
| Before, 10 offices | +203 | +552 |
| After, 60 offices | +91 | +22 |

## What each change gained

| Change | Result |
|---|---|
| Masks in place of set ids | The store grows by one batch's sets, once. The closure's time did not change: transposing bit matrices costs what the loop over bits did. |
| Selections and shared columns, with pooled buffers and branch-free varints; not measured apart | Nearly all of the gain in plans and chunks |
| Sampling 256 values to choose delta encoding | That choice was 11% of the encoder's samples. The total is within the noise. |
| Prefetching the sets that a parent's counters read | Decoding sets fell from 39% to 5% of the parallel samples, but the total by only 0 to 20%. The guess was 25%. |
| Packing row ids and addresses relative to a line instead of their minimum | 184 to 91 MiB for 60 assignments. The first figure followed a concurrent collection, so it may include garbage. |
| Up to 64 MiB of spare memory for sets, from the start | The store's growth fell from 76 to 22 MiB, because the rest is now allocated earlier. One thread at a time zeroed that memory during the first move; the time saved was not measured. |

## Trade-offs and limits

- The chunk cache is gone, so first loads and catch-ups of offices with the same list no longer share its chunks. That was not measured.
- Rows are read twice, for their keys and for their columns. Keeping the images in between would not bound memory.
- The memory of replaced sets is reused, but not returned to the system. Its bound is the largest batch. Freeing sets within a batch
  would need the masks to be written during evaluation, while pending gains still name released sets.
- **The closure is twice its roofline**, and it alone precedes the first byte. In a cold process it takes two to three times as long.
- **The goal of 0.4 s until the first rows is missed.** In two verified runs of `fleet`, the median gainer got its first message after 0.94 and 0.99 s
  in the first move, and after 0.55 and 0.62 s in the second. Its last chunk came after 3.0 to 3.2 s, and 2.3 s. The relays were not profiled there.

## Across a schema change

With large slices, dropping or adding the foreign key from `price` to `product` moves about 1.1 million products at each of 300 offices.
It also reorders the schema's tables, so each office took the catch-up path, which had its own copy of the merge and no shared rows.
The profile showed a third each for merging by row and for reading images, and the rest for sorting and compression. Catch-ups now use the same merge as live deliveries.

| Relays' delay / seconds until exact | Drop | Add |
|---|---|---|
| Before, two runs | 45 / 59; 35 / 48 | 94 / 132 with 233 failovers; 42 / 75 |
| 10d30b0f, one run | 12.5 / 30 | 19 / 72 |

The last two runs had the profiler on. Both changes still miss 2 s and 30 s. The activation alone takes 6 s, for the masks of 1,500 offices,
and can make a relay unready. The offices then write 330 million rows through SQL, because a delivery that changes the schema cannot be a page merge.
