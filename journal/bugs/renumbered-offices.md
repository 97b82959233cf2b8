# A rewrite or a swap renumbered the offices unnoticed

**Found by** an independent tester of the rules (a model), who reviewed the [guard of office ids](office-id-changes-meaning.md).

**Symptom.** After `ALTER id TYPE int USING id + 1`, York's office held the customers of Leeds. So did a swap with a renumbered copy, and an
`office_column` that was pointed at another column of an excluded offices table.

**Cause.** The guard read the converted column as both the old and the new id, and knew only followed foreign keys.

**Fix.** No record shows what a rewrite did, so the source keeps a hash of each value of each office's row. After a rewrite or a swap, an id has moved if its
row shares at least as many unique values with another id's former row as with its own. A row without such a value has moved if ids have both vanished and
appeared. Delivery then pauses, as for other changes of the ids. `token reinstate` overrules the comparison for one office and one change. The bindings
also record which columns each `office_column` may reference, whether or not its key is followed.

Rejected: pausing after every rewrite of the key, which would stop the fleet for a plain change to `bigint`.

**What remains.** Ids that are permuted among rows with no other unique value leave the same table as before. That equals a reassignment of the customers.

**Cost.** The first `init`, and each such migration, reads the offices table.

**Test.** `OfficeIdGuardTest.refusesPermutedIds` and its neighbours, and `StaleNameTest.pausesWhenOfficeColumnReferencesAnotherColumnOfExcludedTable`.
