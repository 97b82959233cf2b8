# A listener missed a delivery whose commit response was lost

**Found by** an independent tester of the embedded office (a model), who cut the connection to an office's PostgreSQL server after `COMMIT`.

**Cause.** The office took the delivery for failed, read the advanced position on its next connection, and continued from there in silence.

**Fix.** It remembers a failed commit, and reports the delivery once it reads that position from the database. A repair or a retry that does not move the position leaves no such evidence.

**Test.** `OfficeSessionTest.reportsDeliveryWhoseCommitResponseWasLost`.
