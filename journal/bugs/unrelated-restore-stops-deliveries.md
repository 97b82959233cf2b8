# A migration beside an unrelated `pg_restore` stopped all deliveries

**Found by** an independent reviewer of fixes (a model).

**Symptom.** A foreign key was dropped while `pg_restore` loaded a table that is not captured. Relays delivered nothing until `init`. A `TRUNCATE` of such a table that
waited for a lock also kept the dropped key pending.

**Cause.** The [guard against restores](clean-restore-empties-offices.md) counted any session named `pg_restore`, and any wait for an exclusive lock.

**Fix.** A restore drops everything before it creates or loads anything. So a session that was not dropping before the catalog's snapshot has not dropped the key of
a relation that still exists. Its query shows that, or its locks if the query is hidden. A session that is dropping other tables pauses delivery, until it is seen
loading or the table that it locked is gone. Only a waiting removal of a constraint, trigger or index keeps a key pending. `status` reports the refusal.

A session whose role is a member of no captured table's owner cannot have dropped the key, and is ignored.

**Rejected.** The catalog does not record who dropped a key, and an event trigger needs a superuser. Forgetting the evidence when the session ends would let a killed restore remove tables from offices.

**What stays.** `init` is needed if the unrelated restore ends without such proof, as when it is killed during its removals, or if the migration also replaces a
captured table. Nothing distinguishes these from a restore of the captured tables, so offices keep their data.

**Tests.** `RestoreDetectionTest`, `PendingChangeGuardTest.droppedKeyWaitsForNoOtherStatement` and `keyDroppedBesideIdleRestoreIsDelivered`.
