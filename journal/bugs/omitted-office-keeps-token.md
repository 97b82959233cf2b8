# A branch that left with a rewrite, swap or reload kept its token for the next one

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> [Office identity](../office-identity.md) has replaced it, and `OfficeTrackerTest` has the cases.

**Found by** an independent tester (a model), who reviewed the [detection of reused ids](reused-office-id.md). The tests of the fix found the last four rows below.

**Symptom.** York's office was emptied, and then received the customers of Hull, which had taken its id. `status` showed no warning.

| Trigger | Cause | Fix |
|---|---|---|
| A deletion beside a rewrite, or a swap without the row | Reading the table again forgot the vanished row. | It stays, as deleted or omitted. |
| A reload without the row, then an `INSERT` | `TRUNCATE` writes no record. | An insertion of an id that still has a row proves a `TRUNCATE`, and the ids that its transaction lacks are omitted. |
| Most branches replaced at once | Any column that changed in most rows was ignored. | That needs the deletion of all rows, and either one transaction or another value that identifies the row. |
| A deletion and an insertion that a lagging relay read after a rewrite | Neither batch was saved. | The records before a rewrite form one batch. |
| A deletion before a column was dropped and another added | The new layout replaced the old one, so the wrong field was read as the id. The same mistake suspended a branch that returned unchanged. | Each layout has its range of horizons. Where two apply, the row's known values select one. |
| Equal rows that exchange ids by `UPDATE` | Only values were compared. | The old and new id of each record are compared too. |
| A reload by `DELETE` with one changed value, or row by row with a new uuid, suspended tokens | Any difference counted. | Only values that no other row has count, and after a deletion of all rows, half of them may change. |

Rejected: reading the table after each `TRUNCATE`, which needs a lock and misses an omission that ends during an outage. Treating each omission as a deletion,
which suspends most of a fleet whose reload commits row by row. So a reload that lacks half of the rows needs only one unchanged value from each.

**What remains.** An `UPDATE` of the other values, or one reload, that gives an id to a new branch writes the records of a rename. Suspending there would empty
an office after plain maintenance. A rewrite or swap that permutes the ids of equal rows leaves the same table and no record. No evidence is left to act on.

**Cost.** A new branch that takes an id in a reload by `DELETE`, and keeps half of the identifying values, now counts as the old one. Deleting single rows and
inserting them with another identifying value still suspends their tokens: those are the records of a reuse.

**Test.** `OfficeTrackingTest` and `OfficeIdReuseTest.insertionAfterUnrecordedRemovalSuspendsToken`. The remainder is `replacementWithTheRecordsOfRenameKeepsToken`.
