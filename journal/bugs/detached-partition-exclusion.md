# `init` sent the excluded columns of a detached partition

**Found by** an independent tester of the core (a model).

**Symptom.** A foreign key referenced one partition of a table with an exclusion. After `DETACH PARTITION`, `status` asked for `init`, which sent that table whole.

**Cause.** An exclusion was bound only to the partitioned table.

**Fix.** The bindings also record the partitions that a foreign key references directly, and `init` treats a detached one like a renamed table: it refuses the file until
that has an entry for it. Recording every partition was rejected, because there may be thousands, and only a new rule or key can reach the others, as it can any copy.

**Test.** `StaleNameTest.initRefusesToSendExcludedDataOfDetachedPartition`, for all three kinds of exclusion.
