# Repeated DDL kept a change pending without end

**Found by** the journal, which left it open.

**Symptom.** While a job changed a column more often than a preparation takes, new rules never took effect.

**Cause.** A change of columns gives the pending definition another id. That restarts its preparation, and the second that relays wait for each other.

**Fix.** After 20 seconds and at least four restarts (`RestartLimit`), a relay activates the definition unprepared. Its first batch copies the new tables
and computes the slices in one snapshot, which later DDL does not restart. The same limit covers a change that cannot be pending.

Rejected without a trial: carrying the preparation across definitions. The pending nodes would have to be bound to new column indexes within the batch
that converts the images, and a change of a new table's own columns would still restart its copy.

**Cost.** Deliveries pause for that batch, as they do for a change that cannot be pending.

**Test.** `PendingDefinitionTest.repeatedColumnChangesDoNotKeepDefinitionPending` and `RestartLimitTest`.
