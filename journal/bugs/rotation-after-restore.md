# `accept-history` discarded a pending token rotation

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> The [control log](../control-log.md) has replaced it, and `RestoredControlTest` has the cases.

**Found by** an independent tester of the core (a model). A restore lost one rotation, and a second one looked complete without a new secret.

**Cause.** The relay's later secret replaced the stored one together with its request for a rotation.

**Fix.** The request passes to the later secret. A backup from the middle of a rotation therefore causes one more.

**Test.** `CredentialSynchronizerTest.rotationThatFollowsLostOneStaysPending`.
