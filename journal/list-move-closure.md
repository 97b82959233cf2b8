# The closure of a list's move

## Problem

No byte of a move leaves a relay before its closure and change set are complete, and every live change waits behind them. With 39 million
rows that took 0.6 to 0.85 s, and the profile blamed set interning. At full size that was wrong. A relay of 8 cores with 400 million rows
took 1.1 s and 7 CPU-seconds, and interning was 4% of a profile. The aim was 0.15 s on 8 cores, or 1.2 CPU-seconds. **It is missed.**

## Method

`StoreBenchmark` with 386 million rows and 1,500 offices, on four cores of a 32-core virtual machine whose load was 10 to 150. Equal code
varied by up to 60%, so only adjacent runs compare. A process's first move takes 12 to 16 CPU-seconds in either version, because the benchmark has not warmed the
compiler, and is left out below. Every version gave change sets of the same sizes; the property tests compare the rows.

## Where the time goes

A move changes 300,000 products. They belong to about 470,000 kinds and brands, with 13 products each. Each of those was the union of all its
products' bitmaps, of 200 bytes each and scattered over 1 GB. Loops that only wait for memory were 40% of the samples.

| A C loop over 1.2 GB, ns for each object | One cache line | Four adjacent lines | Sixteen |
|---|---|---|---|
| One thread | 44–54 | 77–110 | 206–250 |
| One thread, huge pages | 13–22 | 55–63 | 169–202 |
| Each of four threads | 63–73 | 146–162 | 260–467 |

A dependent load takes 455 ns. By a count of the structures, a move touches 8 million scattered objects even after the change below. At 150 ns each, that alone is
the 1.2 CPU-seconds of the aim.

## Options

| Option | Result |
|---|---|
| **Derive a parent's set from its children's changes** (`SetUpdater`) | Kept at first, and replaced in the second pass. Commit 6850825c has it. |
| Memoize transitions of equal sets | Kept only for the change that all products share: each list is projected onto the lost offices once. The products' own sets all differ. |
| Exact counters for every kind and brand | Not built. They would replace the search, which is 30% of a move, but add 1.5 bytes a row of memory and up to 3 of disk by calculation. The disk has 5 to spare, less its garbage. |
| A second bitmap, of the offices that at least two children have | Not built. By calculation it saves 20% for 0.4 bytes a row. It is the next thing to try. |
| Transparent huge pages ([patch](patches/huge-pages.patch)) | Rejected. Alternating runs: 3.4–5.1 CPU-seconds with, 3.6–4.8 without. Simultaneous runs: 5 to 27% less. But a restart took 3.3–3.6 s in place of 1.4–1.7. |
| With 20,000 offices, prefetch the parts of unions and skip the check of their weight ([patch](patches/union-prefetch.patch)) | Rejected: 3.4–8.3 s against 2.7–3.5 s, one run each, with the same shares in the profile. |
| Union or bitmap for each set | Not built. With 1,500 offices, a sibling would then cost a read of 24 parts in place of one bitmap. |

A parent now gains what a child has gained, and searches its other children only for the offices that a child has lost. The guess was that
the search would end after four or five of 13 children. It takes 8.6, counting the moves' reversals, which lose more offices. It reads 3.2 lines of each.

| CPU-seconds of later moves | Before | After |
|---|---|---|
| Ten minutes apart, at a load of 10 to 35 | 5.5–6.3 | 3.6–4.8 |
| Alternating, at a load of 60 to 150; all but the last run followed nine first loads | 5.5, 6.7; 6.5, 7.3; 7.7, 7.6 | 6.3, 6.0; 6.0, 5.9; 5.8, 5.2 |
| One more pair, at a load of 24 to 60 | 7.3, 7.7 | 6.3, 5.9 |

So the gain is about a fifth.
What remains is the search (30%), the change set (17%), the children's differences (11%), the multisets (13%), and nothing else above 5%.

With 20,000 offices, sets are unions and none of this applies. A move still takes 2.7 to 3.5 s on four cores with 20 million rows: 40% compares unions, and 20% updates the counters of large parents.

## A move during a checkpoint

This cost more than the closure. A checkpoint is copy-on-write, and a move changes most pages of the sets and multisets. So its workers
copied each page that the checkpoint had not reached, under one monitor. Peak load makes most of those pages dirty in each minute.

A batch that needs more than 4,096 copies now cancels a periodic checkpoint, at most twice in a row. With a checkpoint started just before it, in adjacent runs, a move took
**9.1 and 6.5 s** if the checkpoint continued, and **2.8 s** if it yielded. That is one sample, and a third move, whose checkpoint could not yield, took 4.8 s. The cost is that a crash may replay up to three
intervals of the journal in place of one. Writing the pages without a copy would need a redo log, which the journal is not for the key graph.

## A second pass: counters, and no serial steps

A profile of the search showed 36% of a move in it, and 11% in reading the children's bitmaps again.

| Change | Result |
|---|---|
| **Counters for a parent with more than four bitmaps of its own children.** It is evaluated only if a counter reaches or leaves zero, which holds for a third of them at most. | Replaces `SetUpdater`. Alone it gained little: 4.8–5.3 CPU-seconds on a busy host, against 5.0–5.3. It costs 1.8 bytes a row of memory and 1.7 of disk after the build. |
| Update the counters and find the zeros in one pass; overwrite a multiset's entry in place; update parents in the order of their memory; a larger cache of decoded lists | Together 3.3–3.4 CPU-seconds on a quiet host. Not measured alone. |
| Workers invalidate the dependent rows, and the writer records only a row and its old set | Four cores are 95% busy. |
| Decode a dense range of a packed array at once, and inherit sets without a union | In a territory move, computing sets fell from 23% to 12% of the samples. |

The guess for counters was 1.6 CPU-seconds. An update reads 12 to 16 cache lines of counters and 8 of the child's two bitmaps, and takes about 1.2 µs.

A later move now takes 0.89 to 1.02 s on four cores of a quiet host, in five runs. The two versions did not alternate, and the host's speed varied by more than their difference.

The aim of 0.3 s on 8 cores is missed. What remains is the parents' counters (35%), the products' unions (32%) and the change set (17%), and a quarter of all of it is waiting for memory. The
design that would avoid those writes is in [unions of unions](nested-unions.md#the-design-to-try-next). A process's first move still takes 9 CPU-seconds if nothing has warmed the compiler.

A territory move costs about 0.9 µs of CPU for each moved row. A third of that replaces one office by another in a product's multiset, which is a cache miss for each order line.

## A third pass: one array of shared bitmaps

The store had 386 million rows and 1,500 offices. Old and new ran one after the other, once, on four cores without steal, beside other work that shared the memory bus.

| | Before | After |
|---|---|---|
| A third and a fourth move | 2.8 and 2.8 CPU-s; 0.78 s | 2.4 and 2.4 CPU-s; 0.63–0.70 s |
| The maintenance that the next batch waits for | 53–86 ms | 7–15 ms |
| The peak mix in batches of 250 | 61,000 changes/s | 177,000, and 170,000 in a second run |

| Change | Result |
|---|---|
| **The bitmaps of shared sets in one array for all workers** (`SharedBitmaps`), united eight words at a time | Each worker's own cache was emptied by every batch, so a new order line decoded its product's 37 lists again. That is the probable cause of the live gain. The changes were not measured apart. |
| **Counters take losses and gains in one pass**, without branches on their values | |
| **Replaced sets are freed over several batches** | The first version freed a sixteenth in each. Six moves in a row then took a small store from 283 to 546 MiB. Each call now also frees as many older sets as the batch retired: 336 MiB. |
| Huge pages through glibc's tunable, again | No gain: 2.7–3.6 against 2.9–4.1 CPU-s. |
| The compiler's default inlining in place of `relay.options` | No gain: 2.7–2.8 against 2.4–2.5. |
| Groups of 4 million rows, and one lock for each packed page ([patch](patches/large-groups.patch)) | Meant for territory moves. Rejected: 80% of 1.5 million customers took 20.8 against 19.3 CPU-s. |
| Keep each product's difference, compressed to the moving offices, for its parents and the change set | Not built. By the profile it saves a sixth, or 0.05 s on 8 cores. |

**The aim of 0.3 s on 8 cores is still missed**, if narrowly on cores as fast as these; nothing ran on 8. The parents' updates take 36% of a move, computing sets 31% and the change set 20%. Loops that only wait for
memory are 28% of the samples. A move reads or writes about 68 cache lines for each product, and 30 of those are counters.

The second pass had seemed to make new order lines 39% more expensive. With self-references, 200,000 of them take 8.0 and 8.1 CPU-s at commit 6850825c, and 8.3 to 9.3 now, in alternating runs while the host took 30–48% of the CPU.

## Territories and the foreign key of prices

`bulk territories` moves 80% of the customers of 54 million rows with about 32 CPU-s in parallel steps and 4 on the writer alone, by a profile's shares. That is 8 s on 8 cores, where 5 are the aim. A third of the
parallel part replaces one office by another in a product's multiset, a fifth computes and stores sets, and a fifth writes the change set. No single step would close the gap.

With 386 million rows, preparing the foreign key from prices to products again took 56 s and 172 CPU-s on four cores. Two thirds of that add 160 million children to their products' multisets in the order of the
children, with a cache miss for each. A tenth of all samples read the siblings' headers, which is now skipped; that gain was not measured. Covering the parents in ranges, each with the counting sort of a first build, would save about two thirds by estimate. It
was not built, because one parent with very many children would make one step take seconds. At that size, the offices' 2.5 million products each would take the network longer anyway, by calculation about 100 s.
