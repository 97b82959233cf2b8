# An office with a slow uplink was never compared

**Found by** an independent tester of offices (a model), at 9.6 kbit/s.

**Cause.** The relay's 20 seconds of silence counted whole messages, and one page of an answer took 27.

**Fix.** Any byte on the socket ends the silence, as it does [at the office](slow-link-reconnects.md).

**Test.** `SessionTimeoutTest.sessionLastsWhileOneMessageArrivesSlowly`.
