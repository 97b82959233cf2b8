# An unrelated ON CONFLICT ROLLBACK parked valid rows

**Found by** an independent tester of offices (a model).

**Symptom.** Once a trigger had refused one row, its `INSERT OR REPLACE` failed for the valid rows too, at each retry.

**Cause.** If any table's text matched `%CONFLICT%ROLLBACK%`, the office wrote with `OR ABORT`, which also overrides the statements of triggers.

**Fix.** `RollbackClauses` changes those clauses to `ABORT` inside the transaction, and restores them before the commit. Overriding only the
tables that a trigger names would still fail for a trigger that writes both kinds.

The same report had a deleted row whose unique value passes to a new row, and which a local row references. It stays retained by design: the
new row has another key, so the local row would silently get another parent.

**Test.** In `ConflictClauseTest`: `rollbackClauseOfALocalTableParksOnlyTheRowThatViolatesIt`.
