# A local composite column lost its values to a replicated column of its name

**Found by** an independent tester of local data (a model).

**Symptom.** Every value had a NULL field. When the source added a column of that name, the values were destroyed.

**Cause.** The test for an empty column used `IS NOT NULL`, which is false for such a value.

**Fix.** It uses `count`, which skips only a NULL as a whole.

**Test.** In `ColumnDependentsTest`: `compositeValueWithANullFieldSurvivesWhenItsColumnNameIsTaken`.
