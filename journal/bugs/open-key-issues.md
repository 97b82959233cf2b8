# Issues of changed keys that stay open

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> Relays now [prove which row is which](../row-identity.md), and `KeyOriginTest` and `KeyRenumberingTest` have the cases.

**Found by** independent testers and the fixers of keys (models), and in the manual's caveats. `OpenKeyIssuesTest` and `OpenMigrationIssuesTest` show each.

| Issue | Cause | Why no fix was chosen |
|---|---|---|
| Local values do not follow an update of a key | A net difference has a delete and an insert, with no link. | Capture, the membership log and comparisons would all need a row identity besides the key. Pairing equal values would be a guess. |
| A child whose key includes a renumbered reference can get another parent | That is an update of the child's key. | The relay has compared the child by its old keys, so its difference would not fit rows that the office renumbers. Letting `OutdatedReferences` map key columns too was tried, and the test still failed: it addresses a row by the key that it is changing. A full fix must also move the row's exception, rebuild the rows that the difference omits, and rewrite the local rows that reference the child. That was not built. |
| A returning row is not recognized without a former key | The office has only values that any row may have. | Only a mapping of the keys would prove it, and that names rows outside the slice. |
| A reused unique value inherits local values after a renumbering | That value is the only identity left. | Ignoring it would strand the values of every row that really returns: the office gets the same deliveries in both cases, and `KeyChangeTest.retainedRowThatLacksTheNewKeyAffectsNoOtherRow` requires the return. The relay keeps no old key of a row, so it cannot tell either. |
| A row whose key equals a placeholder replaces the retained row | The two share one key. | The row now [gets another placeholder](placeholder-collision.md), unless none is left or a child references it. |
| A new key can take over local foreign keys | It equals the old one in every row of the source. | Nothing distinguishes that from the middle step of a change to `bigint`, which needs the move. |
| A retained row gets NULL for an unconvertible reference | The column must have the type of its parent's key. | A wider type would end the foreign key for all other rows. |
| A local object stops an office at an unconvertible key | The object is invalid with the new type, and the old type holds no new key. | The alternatives drop the user's object, or park every row. A failing office keeps both. |
