# An application's checkpoint deadlocked with an audit

**Found by** an audit of the promises on six machines (a model).

**Symptom.** The office logged `database is locked`, and local writers stopped until a busy timeout.

**Cause.** `wal_checkpoint(TRUNCATE)` held the write lock and waited for the audit's snapshot. The message that ends the audit waited behind a
delivery, which waited for that lock.

**Fix.** After half a second without the lock, the writer ends a snapshot whose tables have all been scanned. If the audit had found a difference,
it is repeated, and then keeps its snapshot, so that frequent checkpoints cannot prevent a repair. Rejected: probing the checkpoint lock, which
would release the lock of an application in the same process.

**Test.** `BlockingCheckpointTest`.
