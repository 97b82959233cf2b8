# After a restore, a relay that had missed a rotation made offices exit

**Found by** a reviewer (a model), and shown by an independent tester of the core (a model).

**Cause.** A relay calls an unknown token unauthorized unless another relay has reported a loss, and that one had not started yet.

**Fix.** The refusal is temporary while the source lacks the office's position and awaits `accept-history`, or while the relay cannot tell yet. It stays final if that
office's tokens were ever revoked together. The office gets no data in either case.

**Test.** `CredentialRestoreTest.officeOutlastsRelayThatMissedItsLostRotation`.
