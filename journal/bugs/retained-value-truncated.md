# A shorter type truncated the value of a retained row

**Found by** an independent tester of offices (a model).

**Symptom.** After `ALTER account TYPE varchar(6)`, a retained row at a PostgreSQL office had a prefix of its account number.

**Cause.** An explicit cast truncates where an assignment fails, so the value counted as convertible. SQLite's cast likewise replaced a
number outside 64 bits by the nearest limit.

**Fix.** `PostgresConversions` compares the result with the value for each type that has a length, in arrays too. A truncated value has
[no equivalent](unconverted-value-becomes-null.md), and is kept.

**Test.** `TypeChangeTest.retainedRowKeepsValuesThatTheNewTypesCannotHold`, and
`SqliteExtensionMigrationTest.retainedNumberOutsideTheRangeOfItsNewTypeStaysUnchanged`.
