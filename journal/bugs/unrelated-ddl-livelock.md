# A local report job kept a large delivery from committing

**Found by** an independent tester of PostgreSQL offices (a model).

**Symptom.** While an application recreated its own table once a second, a delivery of 200,000 rows was rolled back without end.

**Cause.** The catalog version, which must not change during a delivery, covered every primary and foreign key of the database.

**Fix.** It covers the replicated tables, their partitions, and the tables at the other end of their foreign keys.

**Test.** `ForeignKeyActionTest.commitsWhileAnUnrelatedTableChanges`.
