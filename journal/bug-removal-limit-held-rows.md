# `max_removal_percent` does not count rows that a new foreign key holds

**Found by** an independent tester of the operator's tools (a model). A `NOT VALID` foreign key whose parent row did not exist yet emptied a table at the
office, under a limit of 20%. This is not fixed.

**Cause.** The rows stay in the slice, so the relay's plan has no deletes. The office removes and holds them inside its migration, and knows their number
only then. The limit is enforced at the relay, before that.

A fix needs the office to roll back and report the count, and the relay to tell it the limits and exemptions, which is a change of the protocol. It was not
attempted. No data is lost: the rows are reported as held, and return with their local values when the parent arrives or the key is dropped.

**Test.** `RemovalLimitTest.limitCountsRowsThatANewForeignKeyHolds`, which is expected to fail.
