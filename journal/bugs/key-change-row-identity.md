# A change of the key lost local values, or gave them to other rows

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> Relays now [prove which row is which](../row-identity.md), and `KeyOriginTest` and `KeyRenumberingTest` have the cases.

**Found by** an independent tester of the office's writes (a model), and in the manual's own caveats.

| Trigger | Result |
|---|---|
| One retained or parked row never received the new key column | Every row of the table lost its local values. |
| The same, and the new key takes the old name and renumbers the rows | Local values moved to other rows. |
| One transaction replaces the key column and renumbers two of ten rows | Their local values were exchanged. |
| A row with a local child leaves while the table gets a uuid key | The row was removed, and the child was an orphan. |

**Cause.** The office decided once for the whole table whether the new key was a copy of the old one: by its name, or by the majority of a sample.
If one row lacked the new key, it emptied the table, and no row could be retained.

**Fix.** `KeyMigration` reads the delivery ahead, and `RowMatcher` pairs each stored row with a delivered one: by the previous key, by a new key that the
office had received (for a parked row, in its pending image), by a unique key, or by values that only those two rows have. `KeyReplacement` writes the
new keys into the stored rows, so the delivery updates them in place, and local columns and children never move. A row without a partner has its
values saved, and is deleted like any other row, under a placeholder key. `status` warns of saved values whose key columns are gone.

Rejected:

- A higher threshold for the sample. Any threshold lets some renumbered rows through.
- Saving all values whenever the old key is gone. A plain change from `integer` to `bigint` at an offline office would then clear them all.
- Matching by one unique value alone. Two rows that exchange that value look the same as two that exchange their keys.
- A NULL key for a retained row. PostgreSQL allows none in a primary key.

**Cost.** If the new key is a true copy that the office never received, a row that nothing else identifies used to keep its local values, and now has them
saved. Row 2 in `ColumnMigrationTest.localValuesFollowAWiderCopyWithoutThePreviousKey` is one: a changed value looks the same as a new key.

**What stays, and why.** The office never receives a row outside its slice, so it cannot know such a row's new key.

- A retained row therefore has a placeholder. If the key's type has no unused value, or the office cannot generate one, the table is still emptied.
- The office cannot see a renumbering of other rows, so [the relay compares the keys](unproven-key-copy.md).
- An update of a key, or of a row in a table without a key, reaches the office as a delete and an insert. Net differences carry no link between the two,
  and pairing them would be a guess. The values stay saved.

**Tests.** `KeyChangeTest`, of whose first 13 cases 12 fail at 6ec41ea4, and `RandomKeyMigrationTest`.
