# An INSTEAD rule dropped a delivered row

**Found by** an independent tester of office databases (a model).

**Symptom.** A rule redirected an insert to another table. The row was neither stored nor parked.

**Cause.** PostgreSQL reports the row count of the rule's statement.

**Fix.** The writes to a table with rules are read back, including its deletes.

**Test.** `LocalTriggerTest.parksRowsThatARuleRedirects`.
