# A redeployed application lost its SQLite locks

**Found by** an independent tester of the embedded office (a model).

**Symptom.** An application closed its office, and started another in a new class loader. After a garbage collection, the JVM had no locks on the
database. Another process deleted the WAL as its last user, the office stopped, and committed local rows were lost.

**Cause.** `LockedDescriptors` keeps its descriptors open, because closing one releases all POSIX locks of the process on that file. Only a static field
referenced them, so their cleaners ran once the old class loader was collected.

**Fix.** A shutdown hook that does nothing references them too. It consists of JDK classes, because a lambda would keep every old class loader alive.

**Cost.** Each deployment leaves up to two descriptors for each database open until the JVM ends.

**Test.** `LockedDescriptorsTest`.
