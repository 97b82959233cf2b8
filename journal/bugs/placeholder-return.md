# A row under a placeholder key was not recognized when it returned

**Found by** `RandomKeyMigrationTest`. A row left during a change of key and was retained under a placeholder. When it returned, it was parked for its own
unique value, or stood beside the placeholder. If the placeholder had been deleted first, the row got its local values from before the migration.

**Cause.** After the migration, nothing recorded that the key was made up, or what else identified the row.

**Fix.** `_slicerelay_placeholder` names each such row's identity: the previous key, or else a unique key.

- If exactly one delivered row has that identity, the stored row gets its key first, and the delivery updates it in place.
- Its delete saves its local values under the identity.
- If a migration drops the identity, and that equals the key in every other row, the row gets it as its key, so local foreign keys can move.

Rejected: letting any retained row be claimed by its former key. After `id` has become `(id, revision)`, a new revision would take over an old one.

**Cost.** While a table has a placeholder, its chunks are decoded once more. A delivery with a returning row is checked row by row under a table lock.

**What stays.** A row with neither its previous key nor a unique key has no identity. Equal values would be a guess.

**Tests.** `KeyChangeTest`, from `returningRowReplacesItsPlaceholder` to `placeholderGetsTheCopiedKeyWhenTheOriginalIsDropped`.
