# Retyping a referenced unique column orphaned local rows in SQLite

**Found by** an independent tester of local data (a model).

**Symptom.** After `date` became `timestamp`, local children matched no parent, and a parent's delete was applied instead of retained.

**Cause.** SQLite compares stored text, and only the parent's was converted.

**Fix.** Local children and their descendants get the parent's converted value first, without triggers. If a local unique index or a
`STRICT` type refuses that, [the parents keep their values too](reference-conversion-merges-children.md).

**Test.** In `ColumnDependentsTest`: `localDescendantsFollowARetypedUniqueColumn`.
