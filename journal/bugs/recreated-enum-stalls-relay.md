# A recreated enum stopped all deliveries

**Found by** an independent tester of the rules (a model).

**Symptom.** After Prisma's migration that removes an enum label, a relay sometimes failed to compile the rules with "cache lookup failed for
type" at every retry.

**Cause.** `ConstantEvaluator` ran its query as a prepared statement. After five executions on a pooled connection the driver keeps it at the
server, with the object ids of the type and the label, and PostgreSQL does not invalidate it when an enum changes. The same statement returned the
wrong label after a rename. Eight compilations on one connection, with the migration on another, show both every time.

**Fix.** Constants are evaluated by unprepared statements (`Sql.queryUnprepared`). It has no cost that matters: they run once for each compilation.

**Test.** `RecreatedEnumTest`.
