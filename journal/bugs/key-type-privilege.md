# A key's type in an inaccessible schema stopped all deliveries

**Found by** an independent tester of the core (a model), who added and filled a column in a table with the key `extensions.citext`.

**Cause.** The relay looked up the ambiguous records by key, with a cast that needs `USAGE` on the type's schema, and retried the refusal without end.

**Fix.** It copies the table, as it does when the type has no operator.

**Test.** `KeyTypePrivilegeTest`.
