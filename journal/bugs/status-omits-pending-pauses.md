# `status` did not show two pauses of a pending change

**Found by** a reviewer of the code (a model).

**Symptom.** Offices received nothing after a `resume` during a pending change, or while a dropped foreign key would have brought rows. `status` gave no cause.

**Cause.** It read the source's pause commands. The first pause is only in the catalog state, and the second only in each relay.

**Fix.** `status` lists the first as a problem, and each relay adds the second to its progress. Neither is an office's `pauseReason`, because commands take that for a
pause that only an operator can end.

**Tests.** `PendingChangeGuardTest.resumeWaitsForWithdrawalOfRules` and `droppedKeyBringsNoParentWhileItsRemovalIsPending`.
