# One invalid invoice kept the valid ones parked

**Found by** an independent tester of PostgreSQL offices (a model).

**Symptom.** A deferred trigger required a line for each invoice. One invoice without a line kept nine others of its delivery parked for good.

**Cause.** After a failed commit, local constraints become immediate to find the refused row. Each invoice then fails before its line is written,
and each retry contained the invalid one again.

**Fix.** `DeferredGroups` then tries each refused change with those that wait for it, and next the refused changes that share a column's value, with
constraints deferred to the end of that group. Failing sets of groups are split. Rejected: a trigger that names the failing row, which would cost one
repetition of the delivery for each invalid row.

**Limit.** A trigger can read any rows. A set that is valid only together, but has neither a reference nor an equal value in common, waits for the
invalid row of its retry.

**Test.** `DeferredTriggerTest`.
