# A restore gave a new branch's token the rows of the branch before it

**Found by** a developer (a model), who followed a tester's observation that York stays suspended after a restore has undone Hull's reuse of its id.

**Cause.** `accept-history` restores the tokens that the source has lost. Hull's came back valid, although its id denoted York again.

**Fix.** If the source has lost the suspension of a reused id, its lost tokens of that id return suspended. `status` then names the office.

York's token stays suspended, as the manual says of every suspension. The operator may copy Hull's rows back before `accept-history`, by an `UPDATE` or into a restored
dump, whose records are discarded. Nothing would then suspend York's token again.

**Test.** `CredentialRestoreTest.tokenOfNewBranchIsSuspendedIfRestoreReturnsItsIdToTheEarlierBranch`.
