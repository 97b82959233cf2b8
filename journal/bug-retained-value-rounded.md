# A retained row is converted by a plain cast

**Found by** an independent tester of local data (a model).

**Symptom.** After `ALTER cost TYPE int USING cost * 100`, other rows have 1999, and a retained row has 20 for 19.99.

**Cause.** The office does not know the `USING` expression, and the source may no longer have the row.

**Open.** No fix was attempted. Treating every rounded value as one without an equivalent would keep 19.99, but would also end the
conversion that a change without `USING` needs, which `ColumnMigrationTest.convertsValuesOfParkedHeldAndRetainedRows` requires. A fix has to
tell the two apart.

**Test.** In `ColumnDependentsTest`: `retainedRowIsNotRoundedWhenTheSourceScalesItsColumn`.
