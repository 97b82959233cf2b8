# Two kinds of refusal stopped a PostgreSQL office

**Found by** an independent tester of office databases (a model).

**Symptom.** Every delivery failed if a trigger called `currval`, or if a deferred constraint refused a row while two foreign keys had one
name.

**Cause.** All errors of classes 25, 55 and XX counted as transient. `SET CONSTRAINTS … DEFERRED` fails if any constraint of that name in
the schema is not deferrable.

**Fix.** Five error codes park the row if a function raises them. If the keys cannot be deferred by name, all constraints are deferred, and
the others are made immediate by name.

**Test.** `LocalTriggerTest.parksARowWhoseTriggerNeedsTheStateOfAnotherSession` and
`UniqueValueTest.parksADeferredConflictAlthoughTwoForeignKeysHaveOneName`.
