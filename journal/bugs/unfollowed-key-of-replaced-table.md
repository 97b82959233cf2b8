# A table swap ended `follow: false`

**Found by** an independent tester of the core (a model).

**Symptom.** An office received another branch's price list in two cases. After a swap, `init` reached the replaced table under its new name, and followed the key that the
entry had covered. And a table with such an entry was renamed to the name of a replicated one, which needed no `init`.

**Cause.** The entry was bound to a table's identity, which a swap gives to another relation.

**Fix.** `UnfollowedAttributes` also binds the attributes of each covered key, as an exclusion does, so the format of the bindings stays. Refusing that `init` was rejected,
because the rules say what to do with the key.

**Tests.** `StaleNameTest.keyOfReplacedTableStaysUnfollowed` and the one after it.
