# A saved local reference was not restored

**Found by** an independent tester of SQLite offices (a model).

**Symptom.** A product returned without the customer that its local column referenced, although that customer returned in the same delivery.

**Cause.** Values were restored with their row's chunk, before the parent's chunk, and only once.

**Fix.** A row with a refused value is recorded in the temporary database, and restored again after the delivery's last change. Rejected: retrying
in later deliveries, which could overwrite what an application has written since.

**Test.** `LocalValueOrderTest.restoresAReferenceToARowThatReturnsLater`.
