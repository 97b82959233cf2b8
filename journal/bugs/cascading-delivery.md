# A delivery cascaded into local tables

**Found by** two independent testers of offices (models).

**Symptom.** Local rows were deleted or set to NULL, with no exception and no warning, if the local foreign key referenced a `char(n)` column
from a text column, had another collation, referenced a partition or a generated column, if its table had been renamed and replaced, or if a
local trigger added the child during the delivery. A reference through a domain stopped the office.

**Cause.** The only protection was a lookup that predicts the children before each write. Each case made the prediction wrong, and nothing
checked the outcome.

**Fix.** The outcome is now checked, so that a wrong prediction costs a retained row and no data.

- PostgreSQL: two row triggers enclose the foreign key triggers, and compare the transaction's counts of updated and deleted rows in the child
  tables. The counters need no privilege on those tables, and follow them by oid.
- SQLite: a write to a table without triggers must not change more rows than it reports. With triggers, temporary triggers fail a change of a
  child while its parent's referenced values are gone.

The predictions were corrected too, because they name the child: they join with the key's own operator, cast and collation, cover partitions, and
are rebuilt when a referencing table or column is renamed. Rejected: triggers on the child tables, which another role may own, and one count for
each statement, which cannot tell an action from a local trigger's own write.

**Cost.** In PostgreSQL, two trigger calls for each deleted or updated row of a table that a key with such an action references.

**Test.** `ForeignKeyActionTest`.
