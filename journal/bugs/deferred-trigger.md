# One invalid invoice kept the valid ones parked

**Found by** an independent tester of PostgreSQL offices (a model).

**Symptom.** A deferred trigger required a line for each invoice. One invoice without a line kept nine others of its delivery parked for good.

**Cause.** After a failed commit, local constraints become immediate to find the refused row. Each invoice then fails before its line is written,
and each retry contained the invalid one again.

**Fix.** `DeferredGroups` then tries each refused change with those that wait for it, and next the refused changes that share a column's value, with
constraints deferred to the end of that group. Failing sets of groups are split. Rejected: a trigger that names the failing row, which would cost one
repetition of the delivery for each invalid row.

A trigger can read any rows, so valid ones may have nothing in common. The remaining changes are therefore written all together, and the first
whose check fails is omitted, until the others pass. The server does not name that row, but it runs checks in the order of the writes. So a check
that always fails, placed between two writes, shows whether those before it have passed.

**Limit.** That search is quadratic in the number of invalid rows, and stops after 16,384 writes in one transaction. Among hundreds of invalid rows,
valid ones with no value in common still wait. It needs the `TEMPORARY` privilege.

**Test.** `DeferredTriggerTest`.
