# A local object that prevented a change of type stopped the office

**Found by** an independent tester of offices (a model), for another role's view and a column's default. The manual listed the other causes.

**Symptom.** Each delivery failed, so the office kept rows that it had lost.

**Cause.** The change of type was a condition of the delivery's transaction.

**Fix.** Materialized views are created again, and an invalid default is dropped. In any other case the column keeps its type and gets a mark,
and the delivery commits. Rows that do not fit are parked, as in a table of the user's making. The conversion that enums already use then
retypes the marked columns together, which also solves a view or foreign key that needs both of its ends changed at once. It is repeated
when the dependent objects or the exceptions change.

The mark is a `CHECK` constraint, because that follows renames and dumps without any bookkeeping. Recreating another role's view under the
office's role was rejected, because it would run with the office's privileges. Moving the values to a new column was rejected, because the
view would silently read an abandoned one.

**Remaining.** If the key's values cannot be converted, no delivered row would fit the old type, so that delivery still fails.

**Test.** `TypeChangeTest` and `PostgresRetypeTest`.
