# An acceptance under a fast clock also accepted later losses

**Found by** an independent tester of offices (a model).

**Symptom.** `accept-history` ran while the source's clock was two hours ahead, and the clock was corrected. A restore within those hours rewound an
office without any command, and destroyed the only copy of a row.

**Cause.** Every position with a creation time before the acceptance counted as superseded.

**Fix.** A source can lose positions only where an epoch ends. Once one has ended after the acceptance, a position's time no longer counts if it is in that epoch,
if its office reports the current acceptance, or if the next server run began before the acceptance by the clock.

**Rejected.** Ignoring times after any restart needs no clock, but an office that was dark during a restore would then need a second `accept-history`.
The current acceptance alone proves nothing, because an office also adopts it when a relay welcomes it for a reconciliation.

**What stays.** An office keeps its acceptance only in memory. So it is still rewound if it has restarted, its whole epoch is lost, its position precedes the
wrong time, and the restore follows that time.

**Test.** `HistoryTest.acceptanceUnderFastClockSupersedesNoLaterLoss`.
