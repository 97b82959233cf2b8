# A column of a STRICT table loses its affinity

**Found by** a developer (a model), by reading; a test confirmed it.

**Symptom.** In a `STRICT` table that was created locally, `cost` becomes an integer while a retained row has 19.99. `WHERE cost = '1999'` then
matches no live row, although `WHERE cost = 1999` does. All stored values are right.

**Cause.** To [keep 19.99](retained-value-rounded.md), the column gets the type `ANY`, which converts no operand. It keeps that type after
the row has left.

**Tried.** Storing 19.99 under `INTEGER` while `STRICT` is removed from the definition keeps the affinity. But `PRAGMA integrity_check` then
reports the row, and each update of a local column in it fails.

**Fix.** The table stops being `STRICT`, and each other column gets a `CHECK` on its storage class, which refuses the same values. No type of a
`STRICT` table has NUMERIC affinity, so the same happens when a column becomes `numeric`.

**Test.** `OutdatedValueTest.strictColumnKeepsItsAffinityBesideARetainedValue` and `StrictTableTest`.
