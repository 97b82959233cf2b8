# `explain` called a row current at an office that lacked its new column

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A column with a constant default was added while an office was offline, and `explain` said that the office had the current version.

**Cause.** A conversion of the stored images makes no new row version, and `Ledger.isRowCurrent` read only the version's horizon.

**Fix.** A row is current only at a position after the last change of its table's layout.

**Test.** `LedgerReportTest.reportsAccountForMigrationsThatTheOfficeHasMissed`.
