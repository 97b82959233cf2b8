# Relays exited or wrote while a restore was loading the tables

**Found by** a fixer (a model), from an independent tester's suspicion about `pg_restore --jobs`. An independent tester of failovers (a model) found the exit too.

**Symptom.** A relay exited while `installation` was empty. In the orders of a parallel restore, it also began to record the catalog before `epoch` had rows. By reading,
it could insert a revocation that the restore loaded again, create a journal trigger before the restore did, and miss credentials that were loaded late.

**Cause.** A query without its row threw an unchecked exception. The other guards assumed that the restore marker is created last, as in a serial restore.

**Fix.** A missing row is an SQL error, which every caller retries. A restore creates each primary key after its table's rows, so the marker counts only with the key of
`epoch`, and credentials are written only once their four tables have keys. Journal triggers wait for the acceptance. The write-back of pauses was safe, because its
`ON CONFLICT` clauses need those keys. The migration repairs a `revocation` table that has lost its key.

**Test.** `ParallelRestoreTest`, which fixes three orders with lists.
