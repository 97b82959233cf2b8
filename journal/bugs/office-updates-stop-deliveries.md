# Many updates of the offices table stopped all deliveries

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> [Office identity](../office-identity.md) has replaced it, and `OfficeTrackerTest` has the cases.

**Found by** an independent tester (a model), who reviewed the [detection of reused ids](reused-office-id.md). Nothing had arrived 125 s after a transaction with 299,200 updates.

**Cause.** The source split both images of each record with regular expressions, twice, and hashed every field. The relay's call timed out and began again.

**Fix.** Equal images cancel out before they are hashed, so only a row's first and last version are. A row without a comma in a value is split by `string_to_array`.
Tokens are suspended by one statement: one for each of 17,999 ids had taken 19 of 22 s, mostly in the trigger of `credential`.

Tracking 60,000 updates now takes 1.2 s of CPU time on PostgreSQL 18, and writing them 1.5 s. Twenty reloads of 1,500 rows, each followed by an update, take 3.8 and 2.0 s.

**Test.** `OfficeTrackingTest.tracksManyUpdatesAtAboutTheCostOfWritingThem`.
