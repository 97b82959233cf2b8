# A token could not be revoked after a restore had lost its branch

**Found by** an independent tester of the operator's tools (a model). `token revoke --office` exited 2, and `accept-history` then made the token valid
again. If only the token was lost, the revocation worked but the command reported that nothing matched.

**Cause.** The command accepted only ids that the restored source knew, and counted only that source's tokens.

**Fix.** While a relay reports lost credentials, the command records the revocation for any id, and says that it covers lost tokens. At other
times an unknown id is still an error, since it is probably mistyped.

**Test.** `CredentialRestoreTest.revocationEndsTokenOfBranchThatTheRestoreLost`.
