# A change of type fired the delete trigger of a parked row

**Found by** an independent tester of local data (a model).

**Symptom.** After `text` became `integer`, a cleanup trigger deleted the local data of a parked row that had never left the slice.

**Cause.** `OrphanEvictor` removes a parked row whose value has no equivalent, with its descendants, until its change can be applied.

**Fix.** It removes none if the table or a descendant table has a delete trigger or rule. The row keeps its value under a wider type.
Deleting without triggers was rejected, because the later insert would fire its trigger a second time.

A row without a parent under a new `NOT VALID` key still fires its delete triggers. The office must not hold it, so that removal is a real
one.

**Test.** `OutdatedValueTest.parkedRowWithoutAnEquivalentFiresNoDeleteTrigger`.
