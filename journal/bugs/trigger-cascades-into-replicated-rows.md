# A local trigger's delete cascaded into replicated rows

**Found by** an independent tester of offices (a model).

**Symptom.** A trigger that a delivery fired deleted a local row, which a replicated table referenced with an action. SQLite lost the replicated
rows with their local values, and requested no audit. PostgreSQL kept them as orphans.

**Cause.** SQLite guarded only the tables that a trigger's body names. PostgreSQL's guard discarded the action, and the server does not check again.

**Fix.** Tables with such a key are guarded too, and a guard fails an action that would change a replicated row, which parks the delivered one.
SQLite recognizes an action by the missing parent. PostgreSQL does so by the calling query, because the parent may be another role's. An action
that changes only local columns still runs.

**Test.** `ForeignKeyActionTest.parksARowWhoseTriggerWouldCascadeIntoReplicatedRows`.
