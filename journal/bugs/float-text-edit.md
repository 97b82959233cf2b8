# No audit repaired a number that was written back as text

**Found by** an independent tester of SQLite offices (a model).

**Symptom.** `weight > 1000` matched the text `'2.5'` for good, and `verify` called the office exact.

**Cause.** Text that spelled a number as the office would was read as that number, in any column.

**Fix.** A value of another storage class than the office binds is valid only if the column's affinity converts to it. That also covers a number
in an untyped text column. Rejected: refusing all such text, which a table with `TEXT` columns stores rightly.

**Test.** `SqliteTypeTest.repairsAValueOfAnotherStorageClass`.
