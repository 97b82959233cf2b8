# Office sets and change masks in large fleets

## Problem

Two structures had a bit or a word for every office. A product's set was a bitmap of 7.5 kB with 60,000 offices, so a store took 63,
219 and 583 bytes a row with 1,500, 20,000 and 60,000 offices. With 1.1 million products in the same two lists, one assignment
exhausted the 16 GiB of sets. And a block of a change set took 500 µs and 165 kB with 20,000 offices if one of its rows was for all.

## Sets

| Option | Outcome |
|---|---|
| Interning alone | Not built alone: Finvale's products differ in their lists and orders, so almost no two are equal. |
| A flat union of list ids, which keeps its id while its members stay | Rejected on paper. A brand would list 600 sets. An unchanged union would keep old versions of lists alive, and two versions would differ in many parts. |
| A set as a mutable cell that prices and products point to | Not built. The change set still has to list the moved rows, and every reader would need the cell's old value. |
| **Nested unions that follow the ids of their inputs** | Chosen. A product has its lists' ids and its single offices, and a brand its products' ids. |

The closure then only rewrites ids. Members are compared once, for the change set and for counters, and only in the offices in which the
differing parts differ. For a move those are 240 offices, or four words, and each list is projected onto them once.

Unions start at about 4,000 offices. With 1,500, a union of 45 parts is as large as the bitmap and slower to test.

Interning uses a cache for each thread and batch, and no index. An index would have to be checkpointed and shared by the workers, and
equal sets from different batches are either unions of a few bytes or bitmaps of under 512 bytes.

`FleetSizeBenchmark` with 20 million rows and 20,000 offices, one run each on four cores of a busy machine:

| Step | Move of a list | 12,000 new prices |
|---|---|---|
| Bitmaps | 2.3–3.0 s | 0.7 s |
| First version of unions | 3.0–3.7 s | 4.2 s |
| Projections only from a difference's 17th use, prefetched comparisons that stop at the first office, and unions freed over several batches | 2.3–2.7 s | 1.8 s |

- The guess was that projections always pay. A new price changes one product by a whole list, so its 100 projections were used once.
- Freeing a move's unions at once delayed the next batch by over 0.3 s, because each releases its parts.
- An interned set can be retained again after its last release, so freeing a set must read it. That was a fifth of the writer's samples
  in a move with 1,500 offices, until the reads were prefetched.

## Masks

A block has three maps, for losses, gains and updates, instead of one before and one after. An update is then stored once, and the
membership log skips updates without reading them. A map has one mask for all offices, a bitmap for each of up to 32 groups of rows
with many offices, and a mask for each other office. Masks for each office alone would not do: one price of a list with 2,000 offices
would take 16 kB in each batch.

## Results

One run each on four cores of a busy machine, where equal work varied by a third. The first table is `FleetSizeBenchmark` with 20 million
rows, before rows and ids were packed, so it shows this change alone.

| | 1,500 offices, before | After | 20,000 offices, before | After |
|---|---|---|---|---|
| Bytes a row, after the load and after the moves | 53, 55 | 50, 52 | 139, 179 | 49, 57 |
| Change set of 120 changes | 38 kB | 8 kB | 392 kB | 40 kB |
| 1,000 such batches | 1.3 s | 0.9 s | 2.4 s | **3.3 s** |
| Move of a list | 0.7–1.0 s | 0.7–1.0 s | 2.3–3.0 s | 2.3–2.7 s |
| Scan of a slice | 0.11 s | 0.10 s | 0.13 s | **0.24 s** |
| 12,000 new prices | 0.27 s | 0.26 s | 0.7 s | **1.8 s** |

With packed rows, a relay with 7.8 million rows of a wholesale schema took 32 bytes a row with 1,500 offices and 18 with 60,000. The smaller
fleet is the larger store, because its products have only three lists each and still get bitmaps. Choosing the form for each set would
fix that, at some cost to its scans. The 1.1 million equal products take a store of 48 MiB, and their assignment delays another office by 1.8 to 2.0 s.
