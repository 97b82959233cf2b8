# A migration in SQLite checked local foreign keys too early

**Found by** an independent tester of migrations (a model), as a side effect of [enforcing them](migration-skips-local-cascade.md).

**Symptom.** A local trigger inserted a child before its parent. During a migration the delivered row was parked, so readers saw half of a source
transaction until the retry. The same code ran no action for a parent that `REPLACE` deleted, refused `SET NULL` on a local column of a replicated
table, and did not check a local child of a replicated parent.

**Cause.** A migration has foreign keys off, and temporary triggers stand in for them. They failed at the first row without a parent, whereas SQLite
waits for the end of the statement or the commit. `REPLACE` fires no delete trigger.

**Fix.** The triggers record such references, and the commit checks them. If it fails, the next strategy checks after each write, as outside a
migration. Rows that a write may conflict with are listed before it, and get their action if they are gone afterwards. Rejected:
`recursive_triggers`, which makes `REPLACE` fire delete triggers but changes what the user's triggers do.

**Test.** `SqliteMigrationKeyTest` compares each case with the same delivery under SQLite's own enforcement.
