# `max_removal_percent` did not count rows that a new foreign key holds

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> Only the office counts removals now, and `RemovalLimitTest` has the cases.

**Found by** an independent tester of the operator's tools (a model). A `NOT VALID` foreign key whose parent row did not exist yet emptied a table at the
office, under a limit of 20%.

**Cause.** The rows stay in the slice, so the relay's plan has no deletes. The office removes and holds them inside its migration, and knows their number
only then. The limit is enforced at the relay, before that.

**Fix.** The relay has the slice, so it counts those rows and their descendants itself (`OrphanCounter`), and adds them to the deletes. Only a
`NOT VALID` key can find such rows, so the delivery policy lists the tables that have one. A relay does not know the schema of an office that has just
connected, so it subtracts the rows that such an office already holds. It first subtracted them from each table's count, so 200 held notes hid the removal of 100 prices
(`RemovalCountTest.heldRowsOfAnotherTableHideNoRemovalFromAnOfflineOffice`). It now subtracts them from the sum, and charges the rest to each table with such rows.

Rejected: letting the office roll back and report the count, which needs a change of the protocol and would not protect earlier offices.

**Cost.** If a table has a limit, a migration that may add such a key scans its two tables in each office's slice.

**Test.** `RemovalLimitTest.limitCountsRowsThatANewForeignKeyHolds` and the test after it.
