# Self-references, trees and chains

## Problem

A foreign key from a table to itself put all of its rows in a cyclic stage, which deleted and re-derived on one thread. One product in a thousand with a successor made a list's move four times
as slow. An office that gained or lost a tree of 3 million rows delayed all others by 7 to 10 s. A new revision at the end of a chain took the office from the old end, so the whole chain was deleted and derived again.

Deleting first is needed only because rows on a cycle keep each other's offices alive. A cycle of tables rarely has many cycles of rows.

## Options

| Option | Outcome |
|---|---|
| A depth for each row, which proves that its support is well-founded | Rejected on paper: giving a subtree another parent renumbers it, even if no set changes. |
| Search backward for another support before deleting | Rejected on paper: a referenced row has a multiset of its children's sets, and no list of them. |
| One flag for a stage whose rows have any cycle | Rejected on paper: one root that is its own parent would slow the whole table. |
| **Mark the rows on a cycle of references** (`CycleFinder`) | Chosen. The other rows have one consistent set, so evaluating them until nothing changes is exact. |

A new cycle passes through a changed reference, so the search starts only there. It skips a row that nothing references, which makes a new leaf or a new end of a chain constant.
If `child_of` and `parent_of` rules form one cycle, a single reference is a cycle, and all rows count as marked.

Two things were wrong in the first version.

1. **An append still visited the whole chain**: 10 million entries for 5,000 appends. The old and the new end were evaluated in the same round. The old one lost the office, and that loss ran down the chain
   one row ahead of the gain. A topological order within a round would rescan the waiting rows in each of 2,000 rounds. Instead, losses wait while any row passes on a gain. That took the 5,000 appends from 17.8 s to 0.4 s.
2. **Marked rows were still on one thread.** If each customer references its latest order, every customer is marked. They now use the same parallel groups, which also removed the code that propagated single rows.

Rounds evaluate a row once for each change of its inputs. A long chain in which every row adds another office is therefore quadratic. It was before too, if offices flowed towards lower row ids.

## Results

`ReorganizationBenchmark`, in seconds of the commit on four cores of a shared machine. It has no source, ledger or offices.

| Change | Seconds |
|---|---|
| One office gains a tree of 3 million rows; loses it | 3.6 and 1.9; 2.2 and 2.0 |
| 5,000 appends to chains of 2,000 rows, in 1,000 batches | 0.35 |
| 30% of 1,500 such chains move | 0.4 and 0.8 |
| 30% of the customers of 54 million rows move, without self-references; 80% | 5.6 and 4.2; 11.5 |

The figures of the problem came from a whole relay, and do not compare with these. The old and the new code also ran one after the other, once, while the host took up to half of the CPU time:

| | Before | After |
|---|---|---|
| The tree's gain, twice | 5.8, 5.9 s | 2.6, 5.0 s |
| Its loss, twice | 8.9, 9.2 s | 5.4, 6.2 s |
| A list's move with self-references, second and third time | 2.1, 1.8 s | 0.5, 0.9 s |
| 80% of 250,000 customers move, with self-references | 7.2 s; 12.8 CPU-s | 7.8 s; 8.7 CPU-s |
| 2,000 batches of 100 new order lines, with self-references | 11.3 CPU-s | **15.7 CPU-s** |

The tree needs the same CPU time as before, and gains only from more cores. The last row may be a real cost: a product that gains one office is now united from all of its inputs again. Mutual references were not timed.
