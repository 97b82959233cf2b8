# A migration cleared the local values of a table without a key

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> Relays now [prove which row is which](../row-identity.md), and `KeyOriginTest` and `KeyRenumberingTest` have the cases.

**Found by** an independent tester of operations (a model), after the rename of an enum label and an added column.

**Cause.** Such a row's key is a hash of its values. A migration that changes the values changes every key, so each row was deleted and inserted.

**Fix.** [`RowMatcher`](key-change-row-identity.md) pairs these rows by the columns that survive, with renamed labels converted. Identical rows are
interchangeable, and are paired in any order.

**Test.** `KeyChangeTest.rowsWithoutAKeyKeepLocalValuesWhenAColumnChangesTheirHashes`.
