# A restore without the schema `slicerelay` gave a token the earlier branch's rows

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> The [control log](../control-log.md) has replaced it, and `RestoredControlTest` has the cases.

**Found by** an independent tester of the core (a model). Lima had taken Rome's id, the restore brought Rome back, and Lima's office received its customers.

**Cause.** The source had lost no token, so [nothing compared its row](restore-undoes-id-reuse.md). To the tracking of offices, the restore was a swap that renamed a branch.

**Fix.** When a catalog replaces most tables, each row that was inserted since the first `init` is compared with the restored one. Its tokens are suspended if most identifying
values have changed and the id has a suspended token, or if all have and its tokens were once revoked.

**Failed.** A version without such evidence also covered the tester's script, in which Rome never had a token. Another independent tester (a model) showed that it emptied an
office whose branch had only been renamed, so it was undone.

**Still open** if the earlier branch had no token, or one that was revoked by its id. The source keeps no other record of a reuse, and adding one needs a new source schema.
`restoreOfUserTablesKeepsOnlyTokenOfId` expects that failure.

**Test.** `CredentialSynchronizerTest.restoreOfUserTablesSuspendsTokenWhoseIdReturnsToEarlierBranch`.
