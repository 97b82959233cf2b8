# A restore that undoes a branch's rename can suspend its token

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> Such a token is now [paused and not suspended](../office-identity.md#updates-that-a-restore-undoes), and `RestoredControlTest` has the cases.

**Found by** a reviewer (a model), and confirmed by a test. This is not fixed.

**Cause.** A [lost token](restore-undoes-id-reuse.md) continues if its row has the same insertion id, and otherwise the values decide. A rewrite of the offices table
gives every row a new insertion id. A restore that loses the token, the rewrite and a rename therefore looks like the return of an earlier branch. So does
[a restore without the schema](partial-restore-undoes-id-reuse.md) that undoes a change of all identifying values, if the office's tokens were once revoked.

**Option**, examined but not built: keeping the insertion ids through a rewrite. A deletion and an insertion in the same batch as the rewrite get their new id only from it, so
this would trade the suspension for a leak unless that path changed too. `token reinstate` ends the suspension.

**Test.** `CredentialSynchronizerTest.lostTokenIsSuspendedAfterLostRenameAndRewrite` is expected to fail.
