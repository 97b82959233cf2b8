# A table's ON CONFLICT clause made its trigger fail

**Found by** an independent tester of SQLite offices (a model).

**Symptom.** A valid update stayed parked, because the `INSERT OR REPLACE` of a trigger raised a unique violation.

**Cause.** The office overrides a table's clause with `OR ABORT`, which SQLite also applies to every statement of its triggers.

**Fix.** A table with both gets temporary triggers that raise the violation before the clause can act, and its writes have no policy. Rejected:
`recursive_triggers`, which shows a replacement but changes how local triggers run, and an upsert, which has no form for an update.

**Test.** `ConflictClauseTest`.
