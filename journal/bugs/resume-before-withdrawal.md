# `resume` sent the rows of withdrawn rules

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** In "Try new rules at one office", `init` returned with the withdrawal still pending. `resume --all` then let every paused office
catch up under the withdrawn rules.

**Cause.** A catalog state took its pauses from the source's tables, whether or not a definition was pending.

**Fix.** While a definition is pending, a catalog state keeps the pauses of the one before it (`CatalogRecorder`). All relays therefore resume at
the horizon of the activation. Rejected: making `resume` fail or block, which breaks scripts and misses a change that becomes pending just after.

**Cost.** A resume also waits for a pending change that is unrelated to the pause. The command says so.

**Test.** `PendingChangeGuardTest.resumeWaitsForWithdrawalOfRules`.
