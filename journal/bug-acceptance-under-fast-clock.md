# An acceptance under a fast clock also accepted later losses

**Found by** an independent tester of offices (a model).

**Symptom.** `accept-history` ran while the source's clock was two hours ahead, and the clock was corrected. A restore within those hours rewound an
office without any command, and destroyed the only copy of a row.

**Cause.** Every position with a creation time before the acceptance counted as superseded.

**Fix.** A source can lose positions only where an epoch ends, so times count only until an epoch has ended after the acceptance. From then on a position needs
proof: its epoch had ended at the acceptance, or its office reports an earlier acceptance.

**Rejected.** An office that reports the current acceptance proves nothing, because an office also adopts it when a relay welcomes it for a reconciliation.
Comparing the clock at the restart with the acceptance misses a restore after the clock has caught up.

**Cost.** An office that cannot report its acceptance, is in an epoch that the source has lost entirely, and first connects after a further restart of the source,
needs a second `accept-history`. It keeps its rows until then.

**Test.** `HistoryTest.acceptanceUnderFastClockSupersedesNoLaterLoss`.
