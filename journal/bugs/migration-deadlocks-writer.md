# A migration deadlocked with a local writer

**Found by** an independent tester of offices (a model).

**Symptom.** PostgreSQL aborted a local transaction that had written one replicated table and then read another, which a migration altered.

**Cause.** The migration locked the altered table, and then waited for the writer's row in the unaltered one.

**Fix.** `TableLocks` also excludes the writers of the other replicated tables, in the same deadlock-free procedure. It gives that up after
5 seconds, so that a long local transaction on an unaltered table does not stop deliveries. The cost is that those writers wait for the
migration's commit.

**Test.** `PostgresMigrationTest.doesNotDeadlockWithWriterOfAnUnchangedTable` and `migratesDespiteALongWriterOfAnUnchangedTable`.
