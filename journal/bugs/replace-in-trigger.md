# A trigger's REPLACE deleted a replicated row

**Found by** an independent tester of office databases (a model).

**Symptom.** In SQLite, `UPDATE OR REPLACE` of a unique local column deleted another row with its local values and children.

**Cause.** `REPLACE` fires no delete trigger, so no guard saw it.

**Fix.** If a trigger or the table uses `REPLACE`, temporary triggers list the rows that a write may conflict with, and abort it if one is
gone afterwards. The delivered row is parked. `recursive_triggers` was rejected, because it changes what the user's triggers do.

The first guard of partial and expression indexes [stopped offices](replace-guard-scans-table.md), and was removed. `ConflictConditions` now takes
the expressions and the predicate from `CREATE INDEX`, so SQLite searches that index. It evaluates an expression only for a new row that meets the predicate.
A first version missed predicates such as `version = '1'`, because a trigger's `new` has no affinity. Each value now gets its column's affinity and collation.

**Test.** `LocalTriggerTest.parksARowWhoseTriggerReplacesAnotherRow`, `parksARowWhoseTriggerReplacesAnotherRowThroughAComputedIndex`, and
`SqliteTriggerGuardTest`.
