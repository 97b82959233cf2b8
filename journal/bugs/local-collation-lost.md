# A change of type removed a local collation

**Found by** an independent tester of local data (a model).

**Symptom.** After a `varchar` became longer, a PostgreSQL office compared its values by the default collation.

**Cause.** `ALTER TYPE` without `COLLATE` selects the type's collation.

**Fix.** The statement repeats the column's collation if the new type allows one.

**Test.** In `ColumnDependentsTest`: `columnKeepsItsLocalCollationWhileItsTypeAllowsOne`.
