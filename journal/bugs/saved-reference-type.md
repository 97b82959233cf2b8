# A saved local reference did not follow its parent's type

**Found by** an independent reviewer (a model), by reading; a test confirmed it.

**Symptom.** A row of a SQLite office left, and the column that its local column references changed from `date` to `timestamp`. The row returned
without its local value, which stayed saved.

**Cause.** The migration converted stored references only.

**Fix.** It converts the saved values of those columns too, unless one would be rounded.

**Test.** In `OutdatedValueTest`: `savedLocalReferenceFollowsTheTypeOfItsParent`.
