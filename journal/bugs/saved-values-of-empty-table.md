# An empty table made a renumbered key count as a copy

**Found by** an independent tester (a model). After all rows had left, the source replaced the key by a renumbered column. The returning rows got
each other's saved local values.

**Cause.** The test for a copy looked for one row whose two values differ, and an empty table has none.

**Fix.** A copy needs at least one row that has the old value. Otherwise the entries stay under the old key, and `status` reports them.

**Test.** `KeyChangeTest.emptyTableDoesNotShowThatANewKeyIsACopy` and `emptyTableDoesNotShowThatADroppedColumnEqualsTheKey`.
