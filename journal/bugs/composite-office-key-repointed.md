# A repointed composite key of an `office_column` exchanged the offices' rows

**Found by** an independent tester of variants of fixed bugs (a model), who moved `(company, branch_id)` from `branch (company, id)` to `branch (company, number)`.

**Cause.** The [guard](renumbered-offices.md) considered only keys of one column.

**Fix.** It takes the parent column at the office column's index in every key that has it, so delivery pauses here too. The same tester pointed the key at another
table, which left no key to check. That pauses as well, unless foreign keys lead from there to the offices table (`OfficeColumnGuard`).

**Test.** `StaleNameTest.pausesWhenCompositeKeyOfOfficeColumnReferencesAnotherColumn` and the test after it.
