# An added column stopped an office that uses the row type of its table

**Found by** an independent tester of local data (a model).

**Symptom.** With a local column of type `product`, every delivery failed after the source added a column with a default to `product`.

**Cause.** PostgreSQL refuses `ADD COLUMN … DEFAULT` while the row type is in use.

**Fix.** The column is then added without a default, and filled by an update that fires no trigger.

**Test.** In `ColumnDependentsTest`: `addsColumnWithInitialValueToATableWhoseRowTypeIsInUse`.
