# A blocking checkpoint made an office report "the comparison is closed"

**Found by** the developer of the simulation checks (a model), by reading.

**Symptom.** If an application ran a blocking checkpoint during an audit that had found a difference, the office reported a failure.

**Cause.** The writer releases the snapshot for the checkpoint, and the next scan failed like any other.

**Fix.** That scan is a cancellation, which reports no error. The office still reconnects, because the protocol has no other way to end a
comparison, and the audit is repeated.

**Test.** `BlockingCheckpointTest` and `OfficeSessionTest.reportsNoErrorForAComparisonWhoseSnapshotWasReleased`.
