# A row whose key equalled a placeholder replaced the retained row

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> Relays now [prove which row is which](../row-identity.md), and `KeyOriginTest` and `KeyRenumberingTest` have the cases.

**Found by** a fixer of keys (a model). A row was retained under a generated key. When the source delivered a row with that key, it overwrote the retained
one, and got its local values and children. It also got them if a placeholder without an identity had been deleted, because that saved them under its key.

**Cause.** The office did not record which keys it had generated.

**Fix.** `_slicerelay_placeholder` also lists rows without an identity, and has the index of the generated value. Before a delivery that has such a key,
the row moves to one that no stored, parked, held or delivered row has. Without an identity, its delete saves its values under a key name with the suffix `~placeholder`.

Rejected: treating every listed row like that. A row under an assumed copy of its key must be replaced when it returns.

**Cost.** While a table has a placeholder, its chunks are decoded once more.

**What stays.** The row cannot move if every value of a boolean or enum is in use, or if a child references the generated value. Parking the new row was
considered for both. An office has one exception for each key, so the parked insert would supersede the retained delete, and its retry would overwrite the row.

**Tests.** `KeyReuseTest`, from `placeholderMovesWhenAnotherRowHasItsKey` on. `OpenKeyIssuesTest` shows the boolean.
