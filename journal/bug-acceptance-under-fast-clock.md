# An acceptance under a fast clock also accepted later losses

**Found by** an independent tester of offices (a model).

**Symptom.** `accept-history` ran while the source's clock was two hours ahead, and the clock was corrected. A restore within those hours rewound an
office without any command, and destroyed the only copy of a row.

**Cause.** Every position with a creation time before the acceptance counted as superseded.

**Fix.** A position of the [lineage](bug-acceptance-lost-after-restart.md) that the latest acceptance began is never superseded, whatever its time. The check
for a restore of all tables compared times too, and now uses the lineage.

**Failed.** The first fix used the acceptance that an office reports. It locked out offices that were welcomed and not yet reconciled, and still rewound one that had
restarted. Ignoring times after any restart needs no clock, but an office that was dark during a restore would then need a second `accept-history`.

**What stays.** Time still decides if a restore has lost a whole acceptance. It stops counting once an epoch begins, or has its last horizon, before the stored
acceptance. So a wrong result needs a backup with an acceptance under a fast clock and no horizon since the correction, a second acceptance within the clock's error,
and then a physical restore of that backup.

**Tests.** `HistoryTest.acceptanceUnderFastClockSupersedesNoLaterLoss` and `acceptanceUnderFastClockSupersedesNoLaterEpoch`.
