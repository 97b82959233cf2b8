# A swap that leaves no temporary value (open)

**Found by** the developer of unique conflicts (a model), as a limit of that design.

**Symptom.** A PostgreSQL office parks two rows that swap values of a unique index that is not deferrable, if a `CHECK` admits no free value, and
the table has a trigger or rule, or a row has a child under a foreign key with a delete action.

**Cause.** PostgreSQL checks such an index after each row, so no `UPDATE` can make the swap. The office otherwise deletes and reinserts the rows.

**Why it stays.** Each way out breaks a stronger promise. The delete would run the action or a delete trigger, and lose local rows. With triggers
disabled, they would miss the update. Dropping the `CHECK` for the transaction blocks every reader while the table is validated again. A
deferrable unique constraint avoids it. `ALTER CONSTRAINT` makes only foreign keys deferrable, so the office would have to rebuild the index, under the
same lock. These options were only analysed; none was implemented.

**Test.** `UniqueValueTest.swapsValuesOfAFullTableWithATrigger`, expected to fail.
