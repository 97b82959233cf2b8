# A repointed foreign key sent another office's rows

**Found by** an independent tester of the rules (a model).

**Symptom.** A migration dropped a foreign key, converted its values and added a key to another column of the parent. An office received the
price list of another office.

**Cause.** The change was pending, so relays went on following the dropped key, and matched the converted values with the old parent column.

**Fix.** If a dropped key's columns have a key again, the change is not pending (`DroppedKeys`). That leaves a migration in several transactions,
whose conversion can arrive before the new key. So the policy lists the parent tables of dropped keys, and a relay withholds all deliveries from
the first batch that adds a row of one to a slice until the switch (`DroppedKeyGuard`). Offices then receive the net change.

Rejected: never deferring a dropped key, which pauses deliveries in the common case, and removes the parents between a quick drop and re-add.

A later independent tester of the core (a model) renumbered the parents, so that another list took a key that the office held. The store sees that as an
update, and the guard let it pass. It now withholds updates of such a parent too (`droppedKeyBringsNoRenumberedParent`).

**Cost.** Deliveries pause for the preparation of a repointed key, and for the rest of a dropped key's preparation once it would bring or update a parent
or the relay has restarted.

**Test.** `PendingChangeGuardTest.keyToOtherParentColumnIsActiveAtOnce` and `droppedKeyBringsNoParentWhileItsRemovalIsPending`.
