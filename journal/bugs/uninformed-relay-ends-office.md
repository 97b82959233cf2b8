# After a restore, a relay that had missed a rotation made offices exit

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> The [control log](../control-log.md) has replaced it, and `CredentialRestoreTest` has the cases.

**Found by** a reviewer (a model), and shown by an independent tester of the core (a model).

**Cause.** A relay calls an unknown token unauthorized unless another relay has reported a loss, and that one had not started yet.

**Fix.** The refusal is temporary while the source lacks the office's position and awaits `accept-history`, or while the relay cannot tell yet. It stays final if that
office's tokens were ever revoked together. The office gets no data in either case.

The tester also showed that a relay with any lost change assumed that it had them all. It now refuses temporarily too while a loss is reported.

If the source has lost no position of the office and no running relay has seen the rotation, nothing distinguishes the token from a revoked one.

**Tests.** `CredentialRestoreTest.officeOutlastsRelayThatMissedItsLostRotation`, `CredentialSynchronizerTest.relayWithSomeLostTokensMayLackOthers`.
