# A local trigger that sorted between the action guards blocked updates

**Found by** an independent tester of references (a model), as a side effect of [the guards](cascading-delivery.md).

**Symptom.** A trigger `"QuoteChanged"` updated a local child, and each update of its parent stayed retained.

**Cause.** The guards `Q_…` and `R_…` counted every write between them as that of a foreign key action.

**Fix.** Their names now start with the whole prefix of the server's action triggers, `RI_ConstraintTrigger_a_`.

A related lead was that an update across partitions fires no guard. By reading, no delivery makes one: the office requires a unique index on the
key, PostgreSQL requires that index to have the partition columns, and a changed key arrives as a delete and an insert.

**Test.** `ForeignKeyActionTest.letsATriggerOfAnyNameUpdateALocalChild`.
