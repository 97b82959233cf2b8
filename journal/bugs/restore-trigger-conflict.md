# A running relay made `pg_restore` fail

**Found by** an independent tester of the core (a model), who reviewed the [protection of journal records](deleted-journal-records.md).

**Cause.** Relays add the trigger `protect_records` to a segment that lacks it. While a restore built its indexes, they added it first, and the dump's `CREATE TRIGGER` failed.

**Fix.** They add it only while the restore marker exists. That is a policy, and a restore creates policies after triggers.

**Test.** `JournalProtectionTest.relayLeavesTriggersToRestoreInProgress`.
