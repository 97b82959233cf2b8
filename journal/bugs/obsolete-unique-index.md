# A dropped unique key kept parking rows after its local foreign key was gone

**Found by** an independent tester of local data (a model).

**Symptom.** Duplicates that the source allows stayed parked, also after `parked retry`.

**Cause.** Obsolete indexes were dropped only when the delivered schema changed.

**Fix.** They are also dropped when the local catalog changes. In PostgreSQL the drop waits for no lock, so that a reader cannot fail a
delivery, and the next retry repeats it.

**Test.** In `ColumnDependentsTest`: `obsoleteUniqueIndexIsDroppedAfterItsLocalForeignKey`.
