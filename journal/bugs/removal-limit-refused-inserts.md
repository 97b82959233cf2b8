# Two deliveries emptied a table despite `max_removal_percent`

**Found by** an independent tester of failovers (a model).

**A limit of 0.** A `NOT VALID` foreign key held every row without a pause, because the required number of remaining rows overflowed. It now saturates.
Test: `RemovalCountTest.limitOfZeroCountsRowsThatANewForeignKeyHolds`.

**Refused replacements.** A delivery deletes rows and inserts as many, and the office refuses the inserts or their parent. The relay counted the net change of the
slice, which is 0. Rows that were parked earlier likewise counted as remaining. Counting deletes alone would pause every reload with new keys.

Only the office knows the result. If the worst case exceeds a limit, the relay sends that limit. The office counts the table before and after the delivery, rolls back and
reports the counts, and the relay pauses it. A migration gets every limit, because a new foreign key holds the children of a parked row, as a reviewer (a model) showed.

After `resume`, the first version sent the limit if the later deletes could exceed it. The reviewer showed that a busy table or a closed branch was then paused after every `resume`,
because the office counts the permitted removal too. It cannot separate them: a delivery is a net change. The delivery that follows a `resume` therefore has only the relay's check
(`resumePermitsALaterRefusedReplacement`, open). That check also counts deletes of parked rows, which costs a needless pause (`deleteOfParkedRowsPausesTheOffice`, open; no fix was tried).
An office of 0.2.0 does not know the message, and keeps the relay's check alone.

Tests, each of which failed without the fix: `RemovalCountTest.refusedReplacementsPauseTheOfficeUntilResume`, `refusedReplacementsRollBackTheirMigration` and
`limitAppliesToTheRowsThatTheOfficeHasAccepted`.
