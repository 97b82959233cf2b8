# A migration let a second office process take the database's lock

**Found by** an independent reviewer of the fixes (a model).

**Symptom.** A second process that was waiting for the lock kept running beside the first.

**Cause.** The writer released its advisory lock when it replaced its connection.

**Fix.** The new connection holds a second lock until it has the first one. A process that acquires the first in between finds the second
taken, and exits.

**Test.** `ColumnDependentsTest.secondOfficeGetsNoLockWhileTheFirstRecompilesItsTriggers`.
