# The token of a branch that closed before an upgrade served the next one

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> [Office identity](../office-identity.md) has replaced it.

**Found by** an independent tester of upgrades (a model). A branch was deleted under 0.2.0, and another took its id within a day, after the upgrade.

**Cause.** The tracking of offices began with the present rows, so that insertion looked like the first.

**Fix.** `init` records each id that has an older token and no row as deleted, with values that equal no others. Doing so only in the migration missed an `init` that ended
after it, as another independent tester (a model) showed.

**Cost.** If the same branch returns, it needs `token reinstate`. Its values were never recorded.

**Test.** `CredentialSynchronizerTest.tokenOfBranchThatClosedBeforeUpgradeServesNoLaterBranch`.
