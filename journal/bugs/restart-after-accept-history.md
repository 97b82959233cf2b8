# A restart after `accept-history` stopped capture for good

**Found by** an independent tester of the operator's tools (a model). The source was moved by dump and restore, accepted, and restarted before a relay ran.
Every later horizon failed on a unique violation.

**Cause.** `accept-history` starts an epoch that has no horizon yet. The restart started another with the same first number.

**Fix.** An epoch that follows one without a horizon takes the next number. That also covers a journal whose horizons were removed.

**Test.** `HistoryTest.restartBetweenAcceptanceAndFirstHorizonContinuesCapture`.
