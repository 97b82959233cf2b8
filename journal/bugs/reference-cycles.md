# Rows that waited only for each other were never applied

**Found by** independent testers of PostgreSQL and SQLite offices (models).

**Symptom.** Under a foreign key that cannot be deferred, a row that references itself never left, nor did rows that reference each other through
a local column. A referenced value that the source had changed together with its children stayed retained, and the children held.

**Cause.** Children were looked up before each write, and a child whose own change was in the same group counted like one that stays.

**Fix.** `ReferenceCycles` builds the graph of the failed changes from all their children and parents, and writes each component that has no child
outside it as one unit. PostgreSQL gets one statement, at whose end the keys are checked. SQLite cannot defer an action, so the referencing values
are first replaced. The guards of [the cascade fix](cascading-delivery.md) undo a unit that would still run an action.

**Test.** `ReferenceCycleTest`.

A cycle of such keys between tables used to fail every delivery to PostgreSQL, and is now applied too. Writing only the cycles made the test class
take 170 s there, because each link of a chain behind them cost one attempt at all remaining rows. With the chains in the same statement, it took 21 s or less.
