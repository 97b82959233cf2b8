# A trigger's upsert of a local column was discarded

**Found by** an independent tester of office databases (a model).

**Symptom.** `INSERT … ON CONFLICT DO UPDATE` of a local column in another replicated row wrote nothing during a delivery.

**Cause.** The guard skipped the insert before its conflict was found. A `BEFORE INSERT` trigger cannot see the conflict clause.

**First attempts.** Letting every conflicting insert proceed parked rows under each trigger with a plain insert, such as a copy of a source trigger.
Reading the statement from PostgreSQL's call stack missed rules and SQL functions. It also needed the guard to fire after local `BEFORE INSERT`
triggers, which then ran for each discarded insert and booked a local stock figure twice. Reading the triggers' text in SQLite could not tell two
inserts into one table apart.

**Fix.** In both databases, an insert proceeds only if a unique index has a conflicting row, and the guard of updates then limits it to local columns.

- PostgreSQL fires the statement triggers of `INSERT` and then of `UPDATE` for an upsert, so the guard knows one without any text.
- SQLite has no such signal. The insert is tried; if it fails, the office repeats its own statement and skips that insert (`ConflictingInserts`).

**Test.** `LocalTriggerTest.keepsTheUpsertOfALocalColumn` and the tests after it.
