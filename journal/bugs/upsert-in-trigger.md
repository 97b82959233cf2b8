# A trigger's upsert of a local column was discarded (partly open)

**Found by** an independent tester of office databases (a model).

**Symptom.** `INSERT … ON CONFLICT DO UPDATE` of a local column in another replicated row wrote nothing during a delivery.

**Cause.** The guard skipped the insert before its conflict was found. A `BEFORE INSERT` trigger cannot see the conflict clause.

**Fix.** The guard lets an insert proceed if a unique index has a conflicting row, and the statement's `DO UPDATE` names a local column. The guard of
updates then limits it to local columns. PostgreSQL's guard reads the statement from the call stack, and fires after the other `BEFORE INSERT`
triggers. SQLite has no call stack, so the office reads the triggers' text, and aborts such an insert if it succeeds, as under an outer `REPLACE`.

Letting every conflicting insert proceed was rejected: it would park rows under each trigger with a plain insert, such as copies of the source's triggers.

**Open.** The upsert is still discarded where the guard cannot identify it. PostgreSQL's call stack has no text for a rule or a `LANGUAGE sql`
function, and its guard uses no partial or expression index. In SQLite, a plain insert of any trigger into the same table is indistinguishable from it.

**Test.** `LocalTriggerTest.keepsTheUpsertOfALocalColumn` and the tests after it. `keepsTheUpsertOfAnSqlFunction`, and `keepsAnUpsertBesideAPlainInsert`
in SQLite, are expected to fail.

**Undone in PostgreSQL.** The guard had to fire after local `BEFORE INSERT` triggers, which may change the key. Those then also ran for each insert that it discards.
An independent reviewer (a model) showed a local stock figure that was booked twice. The fix remains in SQLite, and its tests are expected failures in PostgreSQL.
