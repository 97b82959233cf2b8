# A restore without the schema `slicerelay` gave a token the earlier branch's rows

**Found by** an independent tester of the core (a model). Lima had taken Rome's id, the restore brought Rome back, and Lima's office received its customers.

**Cause.** The source had lost no token, so [nothing compared its row](bug-restore-undoes-id-reuse.md). To the tracking of offices, the restore was a swap that renamed a branch.

**Fix.** When a catalog replaces most tables, each row that was inserted since the first `init` is compared with the restored one. Its tokens are suspended if no identifying
value has stayed, or if most have changed and the id has had a suspended or revoked token. Requiring such a token failed the tester's case, in which Rome never had one.

**Cost.** If such a restore undoes a change of all identifying values of such a branch, it needs `token reinstate`.

**Test.** `CredentialSynchronizerTest.restoreOfUserTablesSuspendsTokenWhoseIdReturnsToEarlierBranch`.
