# The guard against REPLACE scanned its table for each written row

**Found by** an independent tester of the fixes (a model), before the guard was released.

**Symptom.** A SQLite office had a trigger with `OR REPLACE`, and a unique index beside the key. An update of 10,000 of 50,000 rows was not
applied after 120 s, and local writers failed with "database is locked".

**Cause.** The guard lists the rows that a write may conflict with. For an expression or a predicate, which it does not evaluate, those are
up to all rows. It also joined the conditions of the indexes with `OR`, and SQLite uses no index for an `OR` that contains `COLLATE`. The
triggers that enforce local foreign keys during a migration had the same `OR`.

**Fix.** Each index has its own `SELECT`, in both places. The guard at first omitted partial and expression indexes, because the stall
needed no conflict, and stopped the whole office. It now has [their exact conditions](replace-in-trigger.md). During a
migration, a trigger's write to a local parent table with such an index still scans it.

**Test.** `SqliteTriggerGuardTest`, which counts SQLite's steps and not time.
