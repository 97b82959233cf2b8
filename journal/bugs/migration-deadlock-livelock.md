# A migration deadlocked with a local writer at each attempt

**Found by** an independent tester (a model), who reviewed the fix for another deadlock of migrations.

**Cause.** That fix locked the other replicated tables in `EXCLUSIVE` mode, which also blocks the foreign key checks of local tables. Such a transaction held a row that a local trigger of the delivery needed.

**Fix.** `SHARE` mode, which excludes only writers.

**Test.** `PostgresRetypeTest.migrationLetsForeignKeysOfLocalTablesCheckOtherTables`.
