# An open local transaction failed every retry

**Found by** an independent tester of PostgreSQL offices (a model).

**Symptom.** While a local transaction had added a child to a retained row, each retry waited five seconds and disconnected the office. No other
exception was retried.

**Cause.** A retry locks the rows that it reads, and a lock timeout fails the whole transaction.

**Fix.** A retry takes its locks with `SKIP LOCKED`, and leaves the skipped rows to the next one.

**Test.** `ForeignKeyActionTest.retriesOtherRowsWhileALocalTransactionLocksARetainedOne`.
