# A listener took a migration for an idle delivery

**Found by** an independent tester of the embedded office (a model).

**Symptom.** After a renamed enum label at a PostgreSQL office, an added column or a removed table, a listener got no tables and a `rowCount()` of 0.
An application's cache kept the old values.

**Cause.** `AppliedDelivery` described only the chunks, and the office performs these changes without any.

**Fix.** `tables()` includes each table whose definition or foreign keys have changed. Applications already ignore a `rowCount()` of 0, so a new field would not
have reached them. A listener gets 1 instead. Counting the migrated rows would scan tables that the migration does not touch. The delivery log keeps the
number of delivered rows.

**Test.** `EmbeddedListenerTest.listenerGetsTheTablesOfAMigration`.
