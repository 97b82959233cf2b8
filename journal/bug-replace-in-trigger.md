# A trigger's REPLACE deleted a replicated row

**Found by** an independent tester of office databases (a model).

**Symptom.** In SQLite, `UPDATE OR REPLACE` of a unique local column deleted another row with its local values and children.

**Cause.** `REPLACE` fires no delete trigger, so no guard saw it.

**Fix.** If a trigger or the table uses `REPLACE`, temporary triggers list the rows that a write may conflict with, and abort it if one is
gone afterwards. The delivered row is parked. `recursive_triggers` was rejected, because it changes what the user's triggers do.

A conflict in a partial or expression index stays undetected, because [its guard stopped offices](bug-replace-guard-scans-table.md).

**Test.** `LocalTriggerTest.parksARowWhoseTriggerReplacesAnotherRow`. `parksARowWhoseTriggerReplacesAnotherRowThroughAComputedIndex` is
expected to fail.
