# A new column arrived without the table that it references

**Found by** the manual, which listed it as an exception to "no orphans".

**Symptom.** After `ADD agent_id int REFERENCES staff`, offices received the references while `staff` awaited `init`.

**Cause.** Only the table was withheld.

**Fix.** A column that offices do not have yet is withheld with the table that it references (`FollowedKeys.withholdNewReferences`), and arrives with it.

**What cannot be fixed** is a new foreign key on a column that offices already have, or that a key needs. The office holds the references before the
key exists, so after the `ALTER` one of four things must be true, and the first three break a stronger promise:

| State | Effect |
|---|---|
| The office has the parents | A table that no operator has approved leaks. |
| The office lacks the references | The column is dropped, with the local views and indexes on it. |
| The office stays before the `ALTER` | All deliveries stop after an ordinary migration. |
| The office has references and no parent table | Chosen. Its data and schema are unchanged, it has no such foreign key, and `status` asks for `init`. |

**Cost.** The `init` that sends the column makes relays read its table again, and cannot be pending.

**Test.** `StaleNameTest.newColumnAwaitsInitWithItsParent` and `SwapMigrationTest.migrationSendsNothingThatOperatorHasNotChosen`. The open case is
`StaleNameTest.deliveredColumnDoesNotReferenceTableThatAwaitsInit`.
