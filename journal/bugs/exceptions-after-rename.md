# `explain` and `ledger` missed the parked rows of a renamed table

**Found by** an independent tester of recovery (a model).

**Symptom.** An office parked an insert and was paused. After the source renamed the table, `explain` said that the office had the row.

**Cause.** An exception names its table as the office knows it, and `explain` and `ledger` compared that with the current name. Both also trusted a list that was
shorter than the reported count. `verify` needs a current office, `status` has only counts, and `parked list` rightly prints the office's own names.

**Fix.** Each stored page has the hash of the office's schema, and `exception_schema` has that schema's table ids. Names are matched as a migration matches them. If the
schema is unknown, the list incomplete or a key truncated, `explain` says `unknown`, and `ledger` refuses. The hash changes when the relay sends Commit: a first version changed it
at Ack, which follows the list.

**Rejected.** Refusing only unknown names is wrong once another table takes the name. Refusing after any migration drops answers that are exact.

**Tests.** `LedgerReportTest.exceptionsFollowRenamedTableWhoseNameIsReused` and `incompleteExceptionListGivesNoAnswer`.
