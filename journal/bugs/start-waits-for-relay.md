# `start()` waited for a relay

**Found by** an independent tester of the embedded office (a model).

**Symptom.** With its database down and its relay suspended, `start()` blocked for the connection timeout.

**Cause.** It reported the database's failure to a relay on the caller's thread.

**Fix.** Only the office's thread reports it, so `status` shows the failure after the first retry, 3 seconds later.

**Test.** `OfficeStartTest.startDoesNotConnectToARelay`.
