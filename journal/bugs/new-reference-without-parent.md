# A new column arrived without the table that it references

**Found by** the manual, which listed it as an exception to "no orphans".

**Symptom.** After `ADD agent_id int REFERENCES staff`, offices received the references while `staff` awaited `init`.

**Cause.** Only the table was withheld.

**Fix.** A column that offices do not have yet is withheld with the table that it references (`FollowedKeys.withholdNewReferences`), and arrives with it.

**Still open** for a column that offices already have, or that a key needs. Dropping it would destroy local views and indexes, sending the table would
leak it, and pausing would stop all deliveries after an ordinary migration.

**Cost.** The `init` that sends the column makes relays read its table again, and cannot be pending.

**Test.** `StaleNameTest.newColumnAwaitsInitWithItsParent` and `SwapMigrationTest.migrationSendsNothingThatOperatorHasNotChosen`. The open case is
`StaleNameTest.deliveredColumnDoesNotReferenceTableThatAwaitsInit`.
