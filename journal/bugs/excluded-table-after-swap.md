# `init` sent an excluded table after a swap

**Found by** an independent tester of the rules (a model).

**Symptom.** A table under `exclude: true` was renamed, and a copy took its name. The foreign key stayed with the old table, so `init` with the
unchanged file sent its rows.

**Cause.** The exclusion followed the name only. Excluded columns already remembered their attributes.

**Fix.** The bindings record every relation that the entry has covered (`TableExclusions`). Relays keep each excluded, and `init` refuses a file that
would send one unless the file has gained its new name. Delivery pauses if an excluded table takes the name of a replicated one. Rejected: excluding
the old table silently at `init`, after which the file would no longer say what offices receive.

**Cost.** Bindings version 3.

**Test.** `StaleNameTest.initRefusesToSendReplacedExcludedTable` and the two tests after it.
