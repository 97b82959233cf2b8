# The token of a branch that closed before an upgrade served the next one

**Found by** an independent tester of upgrades (a model). A branch was deleted under 0.2.0, and another took its id within a day, after the upgrade.

**Cause.** The tracking of offices began with the present rows, so that insertion looked like the first.

**Fix.** The migration records each id that has a token and no row as deleted, with values that equal no others.

**Cost.** If the same branch returns, it needs `token reinstate`. Its values were never recorded.

**Test.** `CredentialSynchronizerTest.tokenOfBranchThatClosedBeforeUpgradeServesNoLaterBranch`.
