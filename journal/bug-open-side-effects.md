# Side effects of fixes that are still open

Independent testers (models) found each while reviewing the fix. No repair has been tried yet. Each fix stays, because the bug that it ended was worse.

- **A deferred local foreign key in SQLite.** A migration now enforces local foreign keys, but after each row, deferred ones too. It should check those at the commit. Test: `SqliteExtensionMigrationTest.migrationParksRowWhoseTriggerNeedsADeferredKey`.
- **A foreign key that is dropped beside an unrelated `pg_restore`.** Any session of that name marks the catalog as a restore's, and only `init` clears the mark. Test: `KnownIssuesTest.keyDroppedBesideUnrelatedRestoreStopsDeliveries`.
- **An untranslatable row whose column is removed.** The mark is on the whole image, and removing a column reads no row. Relays should copy the table then, as they do for a virtual column. Test: `KnownIssuesTest.untranslatableRowStaysParkedWithoutItsColumn`.
- **Changes of key.** Pairing rows one by one ranks a unique key above the evidence of a copy, gives a retained or indistinguishable row a placeholder that detaches local foreign keys, moves such a key to a new column that only happens to be equal, and fills the new column with one `UPDATE` that a `NOT VALID` check can refuse. Version 0.2.0 passes these cases, but cleared or misplaced a whole table's local values beside one parked row. Test: `OpenLocalObjectIssuesTest`.
- **The action guard** counts the writes between its triggers `Q_…` and `R_…`, and a user's trigger can sort between them. Same test class, which also shows a gap that predates the fixes: a type with a new table's name. A swap of referenced values that the tester found stuck did not show in a first test on PostgreSQL with `ON UPDATE CASCADE`.
- **Renumbered office ids.** The guard reads a converted column as both the old and the new id, and knows only followed keys. Test: `OfficeIdGuardTest.refusesConversionThatRenumbersIds`.
- **A restart after `accept-history`.** An office adopts the relay's acceptance at Welcome, before it has committed anything of that history. No test yet.
