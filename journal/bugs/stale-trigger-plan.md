# A PL/pgSQL trigger kept the old type of a column

**Found by** an independent tester of local data (a model).

**Symptom.** After `integer` became `bigint`, every change of the table was parked until a restart. A `%TYPE` variable silently rounded 2.4
to 2.

**Cause.** PL/pgSQL compiles a function once per session.

**Fix.** If the database has procedural functions, the writer replaces its connection before and after a migration, and after each attempt
to retype a column. `DISCARD PLANS` does not compile declarations again. Replacing the whole writer would have forgotten the requests for
wider types, and started an audit. Cost: two connections per migration. A trigger
that fires both before and after the DDL of one transaction still has the old type until that transaction ends.

**Test.** In `ColumnDependentsTest`: `triggerThatHasFiredUsesTheNewColumnType`.
