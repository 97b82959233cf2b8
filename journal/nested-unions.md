# Unions of unions in a chain of stores

## Problem

With 20,000 offices, a product's set is a [union](office-sets.md) of its lists, a kind's a union of its products, and a family's a union of its
kinds. That had been measured with 20 million rows, where a product has few lists: a move took 2.7 to 3.5 s. `StoreBenchmark` with the chain's
386 million rows and 20,000 offices showed otherwise. **A move took 60 to 77 CPU-seconds.** On real machines, relays also fell behind the plain peak load.

In both cases over 70% of the samples compared two versions of a union, once to drop unchanged rows and again for the masks. Rewriting the ids was 5% of a move.

A move changes 1.17 million rows. Their unions lead to about 20 million other unions, and those to 470 million parts, of which 2,300 are distinct. Its
change set has a bit for each of 865,000 rows and 3,230 offices, which is 490 MB by calculation. The aim was 0.3 s on 8 cores. **It is missed by a factor of about seven.**

## Method

`StoreBenchmark DIRECTORY 400000000 NARROW 0` with `-Dbenchmark.offices=20000`, on four cores of a shared virtual machine. Its host took between 0 and 39% of
the CPU time, which also inflates CPU-seconds. Equal code varied by a factor of three, so only adjacent runs and a profile's shares compare.

## A move

| Option | Result |
|---|---|
| **Compare 64 rows at once** (`BlockComparer`). Masks of rows descend to the leaves, and each leaf passes its mask to its offices once. | Kept. With the next two rows, 60–77 CPU-seconds became 20. |
| **Do not compare twice.** A row whose id has changed gets an entry even if its members stay. | Kept. The first comparison had been 35% of the samples. For a move, 41 of 1,175,675 entries are empty. |
| **Native memory for the change set**, filled by all workers | Kept. It had gone to zeroed files with a hash for each word, under one lock. Not measured alone. |
| Keep only shared leaves in the table of leaves, so that it fits the cache | Kept. With the changes in [the closure of a list's move](list-move-closure.md), 14.5 CPU-seconds in the quietest run, and 18.5–22 in others. |
| Huge pages, through glibc's `hugetlb` tunable | No gain: 20.7 against 19.6–20.4. |
| Bitmaps for kinds and brands | Not built. By calculation, live changes cost half and a move the same, for 2 GB at 20,000 offices and 6 GB at 60,000. |

The estimate for the block comparison was 7 CPU-seconds. It counted 11 million unions at 80 ns, and there were 20 million at 270 ns. That is what stands in the way: a quarter of the samples
wait for those cache misses, and another third looks up their parts.

## Live changes

A new order line gives one product, and so up to four ancestors, a new id. Each must find out whether any other part has that office.

- The set of a popular product is a bitmap. Two versions of it differ in one office, but each ancestor decoded all of its other parts. The differing leaves are now compared first, and up to
  eight offices are searched for (`SlotSearch`).
- The search stops at the first part with the office, prefetches siblings, and caches each union's result for the ancestors.
- Binary searches in the lists' sets were 25% of the samples. A Bloom filter for each shared leaf (`LeafFilters`) made that 16%.
- Live batches were one task. They now use a thread for every 64 entries.

With batches of 600 changes of the peak mix, the store took 10,700 changes a second before, and 17,200 in the next run, which still lacked the filters. The final code took 55,400 on a quiet host, and
14,800 to 18,800 while the host took a third of the CPU time. The old code was not run again on the quiet host.

The cost is still not constant. An office has 2% of the products, so by calculation a search reads about 75 of them for a line's four ancestors.

## The design to try next

Give each list a slot of its own, as if it were an office, and keep one table from those slots to offices. A product is then a list of about 37 16-bit slots, a kind one of 370, and no union remains. A move changes no set: it
only lists the rows that have the list's slot, and reads one object for each, 1.2 million in place of 20 million. By calculation it takes 2 to 3 CPU-seconds at any fleet size, and a live change a fifth of today's.

It was not built, because the members of a set id would change at a commit. Scans, their indexes, digests, intersections and the edges' projections all assume otherwise.

A second look found further costs. Every row that reaches a list's slot must be visited although its set stays, also in cyclic stages and intersections. A list that is created empty needs its slot later. And a kind would
store about 250 slots, which each new order line rewrites, so a store with 1,500 offices would keep today's design beside it.

## After the commit

A profile of everything that follows a move showed two costs that the commit's time had hidden.

- **The membership log took 15 to 17 CPU-seconds on one thread**, and 25 for a first move. Catch-ups, edges that return and proofs of office writes wait for it. Two thirds of that looked up an office's list in a hash
  map and appended to it, for each of about 58 million masks. They are now appended to flat arrays and sorted once (`MoveMasks`): 9.6 CPU-seconds, and 15 for a first move, in one run. Encoding the bitmaps is now a third, and writing the
  526 MB a fifth. The size stays, because each office's selection of kinds and brands is close to random.
- **The change set nearly filled the ledger's window** of 512 MB, beyond which the window evicts batches and revokes the pins of waiting feeds. That was found by reading, and not observed. Its native memory has a
  budget of its own, and now counts a quarter.

Two versions of a union are now compared by merging their sorted parts, in place of a hash map for each level. A second move took 17.9 CPU-seconds against 21.1, one run each on a busy machine. **The aim of 1 s on 8 cores is
missed.** Loops that only wait for memory are 36% of the samples. By the catalog's shape, a move still reads about 15 million products' unions: once each for kinds, brands, families and suppliers.

## Memory

Bytes of memory for each of 386 million rows after the build. The larger fleets are chains, whose offices hold a few lists each.

| Offices | 1,500 | 20,000 | 60,000 |
|---|---|---|---|
| Bytes a row | 12.5 | 8.1 | 8.3 |
