# `ledger` listed keys that the office never had

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After a restore from a disk snapshot, `ledger` omitted the lost row that an office held, and listed one of the new history.

**Cause.** It used the number of the office's horizon without its epoch. The same code also answered from its head for an office that another relay
had taken further, and listed no rows of a table whose key had changed since the office's position.

**Fix.** `ledger` and `explain` share `HeldKeyScanner`, which checks the history, waits up to 3 seconds for the position, and otherwise says why it cannot
tell. The ledger treats a table with a new key like a new one, so the office's reported row count decides whether such a table can be listed as empty.
Recording the difference was rejected, because it changes the store's format.

**Tests.** `LedgerReportTest`.
