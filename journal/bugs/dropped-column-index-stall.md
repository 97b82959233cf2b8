# A unique expression index stopped the drop of its column

**Found by** an independent tester of local data (a model).

**Symptom.** With a local unique index on `coalesce(body, '')`, every delivery failed after the source dropped `body`.

**Cause.** A column that cannot be dropped is set to NULL, which made rows equal under the index.

**Fix.** If that update fails, the column's unique indexes that have an expression, a predicate or `NULLS NOT DISTINCT` are dropped, as they
would be with the column. Dropping them always would lose an index that a replacing column can still use.

**Test.** In `ColumnDependentsTest`: `uniqueExpressionIndexDoesNotStopTheDropOfItsColumn`.
