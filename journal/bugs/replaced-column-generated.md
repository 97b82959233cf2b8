# A generated column and a trigger stayed with a replaced column

**Found by** an independent tester of local data (a model).

**Symptom.** The source dropped `qty` and gave its name to another column. At a PostgreSQL office, a generated column over `qty` stayed
NULL, and an `UPDATE OF qty` trigger no longer fired.

**Cause.** The values move to the old column by `ALTER TYPE … USING`, which a generated column prevents. The old column was then renamed
with its dependents.

**Fix.** An `UPDATE` without triggers copies the values instead. If the types differ, the column gets a provisional type, as in any
prevented change of type. For a column in a key, and for values that the old type cannot hold, the columns are renamed,
and the views, triggers and generated columns are redirected to the new one.

**Test.** In `ColumnDependentsTest`: `generatedColumnAndTriggerFollowAReplacedColumn`,
`generatedColumnViewAndTriggerFollowAReplacedReference` and `generatedColumnFollowsAReplacementThatTheOldTypeCannotHold`.
