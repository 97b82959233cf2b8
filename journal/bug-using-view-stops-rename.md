# A view with USING does not follow its column

**Found by** an independent tester of the fixes (a model). 0.2.0 has it too.

**Symptom.** A local view has `item JOIN label USING (size)`. If the source renames `item.size`, a SQLite office delivers nothing until the
view is dropped. If the source replaces it by a column with a foreign key, SQLite stops too, and the view of a PostgreSQL office has no rows.

**Cause.** `USING` names the columns of two tables at once. SQLite therefore refuses `RENAME COLUMN`. The cause in PostgreSQL is not confirmed:
it probably prints such a view with column aliases by position, so that the redirection has no effect.

**Open.** No fix was attempted. A rewrite to `ON` needs a parser of `SELECT`, because it changes `*` and makes unqualified names ambiguous.
Keeping the view's text through the rename would make it invalid, or let it read another column after a swap of names. A view with `ON`
follows its column.

**Test.** `ColumnDependentsTest.viewThatJoinsWithUsingFollowsARename` and `viewThatJoinsWithUsingFollowsAReplacedReference` are expected
to fail.
