# Large groups of rows stay parked or retained (open)

**Found by** the developer of deferred groups and reference transfers (a model).

**Symptom.** Two rows that a deferred trigger accepts only together stay parked beside 300 that it refuses. A swap of referenced values
stays retained if a child has the value as its key and has a local column.

**Cause.** PostgreSQL reports only the first failing deferred check, so finding the valid subset is quadratic, and the search is bounded. A
child whose key has the value can have no temporary one.

**Why it stays.** An unbounded search would delay all deliveries. Deleting and inserting the child would fire triggers and actions on local
data. No fix was attempted.

**Test.** `DeferredTriggerTest.appliesValidRowsBesideHundredsOfInvalidOnes` and
`ReferenceTransferTest.swapsValuesThatAreTheKeyOfAChildWithALocalColumn`, expected to fail.
