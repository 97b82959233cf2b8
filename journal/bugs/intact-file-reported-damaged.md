# An index on round() made an intact SQLite file count as damaged

**Found by** an independent tester of the fixes (a model), before the check of indexes was released.

**Symptom.** An application with SQLite 3.40 indexed `round(price * 1.19, 2)`. Every comparison then failed with "the database file is
damaged", so no hand edit was repaired, and the office received nothing after a relay had been rebuilt.

**Cause.** `integrity_check` computes each index entry again. The office's SQLite rounds and formats some numbers differently, and does not
have the functions and collations that the application overrides.

**Fix.** If an index of a table has a predicate, an expression, a virtual column or a collation other than `BINARY`, an audit runs
`quick_check` on that table, and accepts only its messages about pages. It thus overlooks a wrong entry in an intact page of that table's
indexes. Filtering the messages by index was rejected: the check stops after 100 of them, so the false ones would hide the others anyway.

**Test.** `DamagedFileTest.comparisonAcceptsAnIndexThatTheApplicationComputesDifferently` and
`comparisonFailsOnADamagedPageOfAnExpressionIndex`.
