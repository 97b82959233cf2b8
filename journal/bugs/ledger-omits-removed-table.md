# `ledger` omitted a removed table that an office still held

**Found by** a developer (a model), while making the simulation's check of the ledger strict again.

**Symptom.** A table left the rules while an office was offline. `ledger` counted that office's rows without the table, and exited 0.

**Cause.** The ledger has only the current tables. It was compared with the office's row count only if a table was new or had a new key.

**Fix.** The counts of an office that is behind are compared with its reported row count. If the office holds more, `ledger` exits 1. The relay no longer has
the removed rows, so it cannot list them. `ledger --table` still answers for the other tables.

**Test.** `LedgerReportTest.ledgerRefusesOfficeThatStillHoldsRemovedTable`.
