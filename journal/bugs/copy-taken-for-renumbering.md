# Writes beside a key's swap made a copy count as a renumbering

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> Relays now [prove which row is which](../row-identity.md), and `KeyOriginTest` and `KeyRenumberingTest` have the cases.

**Found by** an independent tester of [the relay's proof](unproven-key-copy.md) (a model). Local foreign keys stayed on the dropped column, and saved values did not return.

**Cause.** `KeyComparer` took values that had moved to another key for evidence, although its two states also differ by all writes during the copy.

**Fix.** Equal columns before the swap decide alone. A later change of the new column is an update of the key.

**Second fix.** If the swap's own transaction fills the column, or the relay was stopped, only the journal has both keys. Their layout is in no catalog state,
but it is certain when a record has the most fields possible: every column was added, and none dropped yet. `KeyWriteScanner` sums the differences that such records add and
remove, which needs no order. With those of the stored rows, zero proves a copy, and more a renumbering. It gives no result after a rewrite or a gap in capture, or if
a record of another layout may have filled the column or passed a value from one row to another.

Answering "unknown" after any later update of the key failed: the office then took the updated row for a renumbering itself.
The first version counted every difference. Its author then found that a row inserted after the old column was abandoned disproved a committed copy, so inserts do not count.

**Cost.** A relay reads the table's records of the migration once more while deliveries pause. This was not measured.

**Open.** A rewrite that fills the column writes no record, and another column that is dropped before the fill or added after it makes the layout ambiguous.
Moved values are then the only evidence, and writes can still imitate it. Ignoring it would give a retained row's children to another row, which is worse.

**Test.** `KeyRenumberingTest`, from `writesBesideTheSwapDoNotDisproveACommittedCopy` on. The one with a rewrite is expected to fail.
