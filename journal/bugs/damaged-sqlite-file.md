# An office spread or overlooked the damage of its SQLite file

**Found by** an independent tester of local data (a model).

**Symptom.** A free list named a page of a local table. The page merge declined, and its SQL fallback overwrote that page's rows. With a
zeroed index page, or a flipped bit in one, `verify` said exact.

**Cause.** SQLite allocates a free page without checking it. A comparison read only the table's own b-tree.

**Fix.** An audit runs `integrity_check` on each replicated table. The writer runs `quick_check` if the file has changed while the office
was stopped, or a merge has found it invalid, and delivers nothing while a page has two owners. A check before each delivery would read the
whole file each time, so damage to the free list that arises later can still go unnoticed, as it does for any SQLite writer. A table whose
index needs a function or collation of the application may not be checked at all, and any other
[computed index](intact-file-reported-damaged.md) is checked only for damaged pages. The entries of the plain indexes beside it were at first skipped too.

Beyond 500,000 rows, an audit at first ran only `quick_check`, which overlooks a wrong entry in an intact page. For a million rows and two
indexes, the `sqlite3` shell needed 7.5 s of CPU time for the full check and 0.2 s for the quick one, and a reconciliation waits for it.
Comparing each index with the sorted table by `EXCEPT` was tried in the shell. It took 1.1 s for each index and million rows, in one direction only, so a slice of
12 million rows would still miss the 60 seconds.

**Checksums.** Where it does not run the full check, an audit now compares an order-independent checksum of each index's stored fields with one of
the rows (`IndexChecksums`). That covers large slices, plain predicates, built-in collations, and the columns and rowids beside an expression.
A reconciliation of a large slice still skips it, because a delivery waits.

**What cannot be fixed.** The value of an expression or virtual column, and a predicate with a function, depend on the SQLite that wrote the entry. From
the file alone, a damaged entry equals one that [another version computed](intact-file-reported-damaged.md). An index under the application's
collation cannot be opened by another connection.

**Test.** `DamagedFileTest`, whose `comparisonFailsOnAWrongValueOfAnExpression` is expected to fail.
