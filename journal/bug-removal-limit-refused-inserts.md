# Two deliveries emptied a table despite `max_removal_percent`

**Found by** an independent tester of failovers (a model).

**A limit of 0.** A `NOT VALID` foreign key held every row without a pause, because the required number of remaining rows overflowed. It now saturates.
Test: `RemovalCountTest.limitOfZeroCountsRowsThatANewForeignKeyHolds`.

**Refused replacements.** A delivery deletes rows and inserts as many, and the office refuses the inserts or their parent. The relay counted the net change of the
slice, which is 0. Rows that were parked earlier likewise counted as remaining. Counting deletes alone would pause every reload with new keys.

Only the office knows the result. If the worst case exceeds a limit, the relay sends that limit. The office counts the table before and after the delivery, rolls back and
reports the counts, and the relay pauses it. After `resume`, it sends the limit only if the later deletes could exceed it. Other deliveries count nothing at the office.
An office of 0.2.0 does not know the message, and keeps the relay's check alone.

Tests, each of which failed without the fix: `RemovalCountTest.refusedReplacementsPauseTheOfficeUntilResume`, `refusedReplacementsRollBackTheirMigration` and
`limitAppliesToTheRowsThatTheOfficeHasAccepted`.
