# An acceptance under a fast clock also accepted later losses

**Found by** an independent tester of offices (a model).

**Symptom.** `accept-history` ran while the source's clock was two hours ahead, and the clock was corrected. A restore within those hours rewound an
office without any command, and destroyed the only copy of a row.

**Cause.** Every position with a creation time before the acceptance counted as superseded.

**Fix.** A position of the [lineage](acceptance-lost-after-restart.md) that the latest acceptance began is never superseded, whatever its time. The check
for a restore of all tables compared times too, and now uses the lineage.

**Failed.** The first fix used the acceptance that an office reports. It locked out offices that were welcomed and not yet reconciled, and still rewound one that had
restarted. Ignoring times after any restart needs no clock, but an office that was dark during a restore would then need a second `accept-history`.

**A lost acceptance.** Time still decided for a lineage that the source did not know. A backup with an acceptance under a fast clock therefore covered the lineage of a
second acceptance. Now relays record the lost lineages that they and their offices have (`lost_lineage`), and `accept-history` supersedes those, also under a slow clock. An
unrecorded lineage is covered only during the accepting run of the server, because a physical restore or a failover begins another run. Times remain as a further
condition there, so that a former primary that was accepted earlier takes no office back.

Encoding the ancestry in the 32 bits of a lineage was rejected. A generation counter fails when two acceptances are lost, a parent's hash shows only one step, and a
time gives two restores of one backup the same lineage.

**Cost.** An office needs a second `accept-history` if the restore lost its lineage, nobody has reported that, and the server has restarted since the acceptance. The
source cannot tell that restart from a restore: the data directory can be identical, and only clocks order the unknown lineage against the acceptance. Trusting them is the
bug above, which loses rows, whereas this one costs a command.

**Tests.** `HistoryTest.acceptanceUnderFastClockSupersedesNoLaterLoss` and the two after it, `RestoredPauseTest.acceptanceCoversLineageThatOnlyPausedOfficeReports`.
`HistoryTest.unreportedLineageNeedsAcceptanceAfterRestart` is expected to fail.
