# Changing the key graph from stored rows

## Problem

One structure held a table's rows and the graph derived from them, and a checkpoint knew arrays by their creation order. A new rule or
foreign key therefore discarded the store and copied the source again: 262 s without a delivery at 150 million rows. Offices crossed that
rebuild through a summary of the old store, a comparison of two stores and a difference that expired after three minutes.

## Options

| Option | Verdict |
|---|---|
| Build a second whole graph in the background, and replay the batches that it missed | Not built. The graph is 26 of the 45 bytes a row, so 400 million rows would take 28 GB. Every change would cost the full 35 s of closure per 150 million rows, and the builder would need a stable view of rows and ids. |
| Edit the active graph in place, in one batch | Not built. A new edge or mask reads every image of its table (1.4 to 2.8 s for 40 million rows), and a new reference fills multisets (4 s more), with deliveries stopped. Each kind of edit would need its own code: a layer that joins a cycle, a selected layer that splits from its slice layer. |
| Name each node by its structure, share equal nodes, and build the others between batches | Chosen |

A node's name hashes what it reads and the names of its inputs, so there is no code that compares two definitions. The same names find
the nodes in a checkpoint, which is why a relay can open one whose rules it can no longer compile.

A node under construction treats the rows above its limit as absent. Raising the limit is an insertion, so the ordinary batch code keeps
a half-built node exact. The first load, a preparation and a change that cannot wait are one function with different step sizes.

A new table's rows are in no batch. Offices compare that table, which is empty at their end. As a batch, a new table of 100 million rows
would have delayed everything for more than a minute at the measured 0.7 µs an entry.

## Measurements

`DefinitionChangeBenchmark`: synthetic Finvale rows, 1,500 offices, 8 cores of an AMD EPYC VM, 12,000 changes a second between the steps.
It has no source and no offices. Ranges cover each change and its reversal, three times.

| Change, 150 million rows | Preparation | Longest step with its batch | Activation | Rows that differ | Activation unprepared (one run each way) |
|---|---|---|---|---|---|
| Foreign key of `customer` | up to 0.17 s | 53 ms | 4–30 ms | none | 6 and 89 ms |
| Predicate on `price` | 11–18 s | 354 ms | 94–182 ms | 103,000 | 7.7 and 8.5 s |
| Predicate on `customer` | 19–22 s | 420 ms | 112–123 ms | 113,000 | 13 s |
| Foreign key from `order_line` to `product` | 5–14 s | 275 ms | 1.0–1.5 s | 1,650,000 | 4.9 and 9.6 s |

At 400 million rows (one to two rounds), preparations took up to 71 s under load and 46 s without, steps up to 0.83 s, and activations
0.2 to 0.45 s, or 1.9 to 2.8 s where 4.2 million rows differ. The store peaked at 59 bytes a row, 22 GiB.

The products' multisets are 8 of those seconds at 150 million rows. A counting sort builds them in 6 s, but not in bounded steps, because
one value can have any number of children.

Bytes a row, from 45.4 after the load:

| Version | After the predicate on `price` and its reversal | After all changes | Activation of that predicate |
|---|---|---|---|
| First | 52.1 | 52.9 | 398–511 ms |
| A new layer takes over the equal sets of the one that it replaces | 49.1 | 52.1 | 113–237 ms |
| Each group of multisets has its own heap, freed with it | 47.3 | 49.5 | 94–182 ms |

The last step raised the peak from 58.2 to 59.7. What remains are the smaller blocks that growing multisets leave (2 bytes), and free blocks
in the heap of sets after a change that replaced nearly every product's set (2 bytes). Both are reused, and repeated changes add nothing.

Steady work got about 4% slower in three alternating runs of `MirrorBenchmark` at 60 million rows, before the last step: the first closure
took 15.5–17.2 s instead of 15.1–16.4 s, and a move 0.54–0.60 s instead of 0.51–0.55 s.

## Traps

- An edge without child lists relies on multisets to mark its parents' ids as used. Between building the one and the other, a deleted
  parent's id could go to a new key, which would inherit the children. No id is reused during a preparation. With that rule removed, 60
  seeds of the property test still passed, so it has a test of its own.
- A unique key is indexed from rows that may predate its constraint, as when one migration removes duplicates and adds a foreign key. One
  owner for each value would lose the surviving row, so a value has a list of rows.
- Restored memory now exists before its owner's constructor runs. `BlockHeap` reset a restored scalar there; the property tests found it.
