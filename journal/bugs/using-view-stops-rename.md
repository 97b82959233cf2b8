# A view with USING did not follow its column

**Found by** an independent tester of the fixes (a model). 0.2.0 has it too.

**Symptom.** A local view has `item JOIN label USING (size)`. If the source renames `item.size`, a SQLite office delivers nothing until the
view is dropped. If the source replaces it by a column with a foreign key, SQLite stops too, and the view of a PostgreSQL office has no rows.

`NATURAL JOIN` and triggers had the same effect. After a drop of its column, a natural join in SQLite became a cross join.

**Cause.** `USING` names the columns of two tables at once. SQLite therefore refuses `RENAME COLUMN`. PostgreSQL prints such a view as
`item item(id, size, size_1)`, with aliases by position, so that replacing a name had no effect.

**Fix.** In SQLite, `JoinAliases` replaces the table by `(SELECT width AS size, … FROM item) AS item`, which follows every rename. A trial
rename of the table finds the tokens to replace, and a second one checks the result. The views that such an object reads get the same edit.
In PostgreSQL, `ColumnAliases` moves the alias to the new column's position.

A rewrite to `ON` needs a parser of `SELECT`, because it changes `*` and makes unqualified names ambiguous. Keeping the view's text would let
it read another column after a swap of names. The first version of `ColumnAliases` moved an alias twice if a generated column was created again.

**Cost.** An edited SQLite object loses its comments, and its `*` gets no later column, as in PostgreSQL.

**Remaining.** A SQLite object with both `rowid` and `*` or `NATURAL` is not edited, because a subquery has no hidden column. In PostgreSQL,
a join that has column aliases of its own is not, because their order would change.

**Test.** The `viewThatJoins…`, `triggerThatJoins…` and `naturalJoin…` tests of `ColumnDependentsTest`.
`viewWithARowidOrAJoinAliasFollowsAReplacedReference` is expected to fail.
