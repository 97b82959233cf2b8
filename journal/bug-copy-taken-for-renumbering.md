# Writes beside a key's swap made a copy count as a renumbering

**Found by** an independent tester of [the relay's proof](bug-unproven-key-copy.md) (a model). Local foreign keys stayed on the dropped column, and saved values did not return.

**Cause.** `KeyComparer` took values that had moved to another key for evidence, although its two states also differ by all writes during the copy.

**Fix.** Equal columns before the swap decide alone. A later change of the new column is an update of the key.

**Open.** If the swap's own transaction fills the column, moved values are the only evidence, and writes can still imitate it. Ignoring it would give a retained row's children to another row, which is worse.

**Test.** `KeyRenumberingTest.writesBesideTheSwapDoNotDisproveACommittedCopy`. The one after it is expected to fail.
