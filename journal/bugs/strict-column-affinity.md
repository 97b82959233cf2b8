# A column of a STRICT table loses its affinity

**Found by** a developer (a model), by reading; a test confirmed it. It is still open.

**Symptom.** In a `STRICT` table that was created locally, `cost` becomes an integer while a retained row has 19.99. `WHERE cost = '1999'` then
matches no live row, although `WHERE cost = 1999` does. All stored values are right.

**Cause.** To [keep 19.99](retained-value-rounded.md), the column gets the type `ANY`, which converts no operand. It keeps that type after
the row has left.

**Tried.** Storing 19.99 under `INTEGER` while `STRICT` is removed from the definition keeps the affinity. But `PRAGMA integrity_check` then
reports the row, and each update of a local column in it fails. Removing `STRICT` for good would drop the checks of all other columns.
Restoring the type once the row has left is possible, and was not attempted: SQLite offices have no deferred conversions.

**Test.** `OutdatedValueTest.strictColumnKeepsItsAffinityBesideARetainedValue`, an expected failure.
