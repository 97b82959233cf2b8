# A relay with a full disk made a running office look stopped

**Found by** an independent tester of full disks (a model).

**Symptom.** The only relay could not write the plan of a first load, and rejected the office every few seconds. `wait` and `verify` skipped the office and exited 0.

**Cause.** A closed session counted as retrying only if the office had reported an error.

**Fix.** A session that the relay ends because of its own failure publishes an error too, so the office is `failing`.

**Test.** `ImpairedRelayTest.officeWhoseDeliveryTheRelayCannotPrepareIsFailing`, which failed without the fix.
