# Large groups of rows stay parked or retained (open)

**Found by** the developer of deferred groups and reference transfers (a model).

**Symptom.** Two rows that a deferred trigger accepts only together stay parked beside 300 that it refuses.

**Cause.** PostgreSQL reports only the first failing deferred check, so finding the valid subset is quadratic, and the search is bounded.

**Attempt.** With a bound 100 times as high, the two rows were applied. But the test's delivery and one retry took 19 s on a loaded machine, and an office
retries every 5 s for as long as the refused rows stay. Each search is one transaction that all deliveries wait for, so the bound stays.

**Test.** `DeferredTriggerTest.appliesValidRowsBesideHundredsOfInvalidOnes`, expected to fail.
