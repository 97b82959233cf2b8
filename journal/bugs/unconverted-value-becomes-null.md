# A retained row got NULL for a value that its new type could not hold

**Found by** an independent review of the promises (a model), as a documented exception.

**Symptom.** `code` changed from `text` to `integer`. A retained row with `A-3` then had NULL, which it never had at the source.

**Cause.** PostgreSQL cannot store the value in the new type, and the row could not be deleted.

**Fix.** If a row that must stay has lost a value, the attempt is undone. The next one gives the column a type that holds both: the wider
integer type, `numeric` or `text`. A later transaction completes the change, once no such row is left. The cost is that applications see
that type meanwhile, with the warning `type_not_converted`.

Saving the old value in a side table was rejected, because the row would still show NULL. Always going through `text` was rejected, because
every view would have to be valid with it.

**Remaining.** A referencing column must have its parent's type, and `money` is read through a cast, so both still get NULL and the warning
`value_not_converted`. So does a `STRICT` table in SQLite.

A wider type for the reference was implemented and undone. The row kept `A`, but each join of live rows to their parents failed with
`operator does not exist: integer = text`. Widening the parent's key too would [change the results for live rows](retained-row-changes-column-type.md),
and no parent could have `A`, because an exception's key has the new type.
So the row would be an orphan. Its parent's new key is unknown: the source's `USING` is not delivered, and the parent may have left.

**Test.** `ColumnMigrationTest.keepsValueThatHasNoEquivalentUntilItsRowChanges`, and `TypeChangeTest`.
