# A restart after `accept-history` locked out an office

**Found by** an independent reviewer of fixes (a model). A restarted office of a restarted former primary, which needed a second `accept-history`, was a
known exception with the same root.

**Symptom.** An office was paused or dark during `accept-history`, and the source then restarted or had its journal truncated. Relays rejected the office,
and `status` could show only `disconnected`.

**Cause.** Relays inferred from clocks, and from a value in the office's memory, whether a position's history had the latest acceptance. An office adopts that value
at Welcome, before any commit, and loses it at a restart. `status` lacks it. A journal repair looked like a reset of the clock.

**Fix.** The position itself has the answer. `accept-history` ends the epoch, and the upper 32 bits of an epoch's id, its lineage, change only then. A lineage
from before the acceptance is superseded, and the current one never is. Time decides only for a lineage that the source does not know.

**Rejected.** Storing the acceptance at the office changes its format, and helps neither offices of 0.2.0 nor `status`. The acceptance time in the id would leave too
few random bits. A random lineage would differ between two restores of a backup that was made just after the acceptance.

**Cost.** Two epochs of one lineage have the same id with a probability of 2^-32, where it was 2^-64.

**What stays.** Two writable servers that have each been accepted do not know each other's lineage. An office that applies from one after the other's acceptance,
and then restarts, shows `foreign history` until a second command.

**Tests.** `HistoryTest.acceptanceOutlastsRestartAndJournalRepair`, `RestoredPauseTest.acceptanceOutlastsRestartBeforePausedOfficeIsReconciled`,
`SplitBrainTest.restartedOfficeLeavesRestartedFormerPrimary`.
