# A change of type rounded the value of a retained row

**Found by** an independent tester of local data (a model).

**Symptom.** After `ALTER cost TYPE int USING cost * 100`, other rows had 1999, and a retained row had 20 for 19.99. In SQLite, a local
unique index under which the rounded values collided made it NULL.

**Cause.** The office applies a plain cast. It does not know the `USING` expression, and the source may no longer have the row.

**Fix.** `OriginalValues` copies the column before the change. After the delivery's writes it restores each rounded or cleared value of a
row with an exception, unless the row's delivered version has the converted value. PostgreSQL repeats the migration with a type that holds
both, and its deferred conversion waits for those rows. It does so only if that type is the new one without its precision, because any
other type [changes the results for live rows](retained-row-changes-column-type.md). So the first case stays open in PostgreSQL.

Two options were rejected. Treating a rounded value as one without an equivalent sends every row again, and shows NULL to update triggers.
Inferring from the other rows that the source used a plain cast is a guess.

Keys, and [some references](retained-reference-rounded.md), are still rounded. So are values that become `money`, which has no wider
type that the office can read. An `interval` or an array with a lower precision keeps its value as a scalar does.

**Why another base type has no fix in PostgreSQL.** A column has one type. With `numeric(10,2)` to `integer` and a retained 19.99,
`liveRowHasTheNewTypeBesideARetainedRowThatItWouldRound` requires the type `integer`, and the expected failure requires 19.99, which that
type cannot hold. Both sides were implemented. The row cannot be deleted, and the source no longer has it. NULL is no more its value than 20.
Deleting a parked row until its change applies was rejected on paper: after a plain cast, its rounded value is right, and the office would lose
it with its descendants.

**Test.** `OutdatedValueTest.retainedRowKeepsAValueThatTheNewTypeWouldRound` and `parkedRowOfAnOwnTableIsRoundedOnlyToItsDeliveredValue`,
whose PostgreSQL cases with another base type are expected to fail with the known rounded value.
`retainedRowKeepsItsValueWhenOthersCollideInALocalIndex` covers the unique index.
