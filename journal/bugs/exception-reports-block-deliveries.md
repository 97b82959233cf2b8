# Reports of parked rows blocked deliveries on a slow uplink

**Found by** an independent tester of offices (a model).

**Symptom.** At 32 kbit/s upstream, an office lagged by about three minutes if it had 30,000 parked rows, or 480 whose reason changed with each retry.

**Cause.** A relay starts a delivery only after the previous acknowledgement, which waited behind every page in the office's queue, its socket
and any proxy.

**Fix.** `ExceptionWindow` stops the pages after 48 KiB until the relay echoes a freshness check, and then adapts that limit to 5 s of the measured
rate. The protocol is unchanged. A priority in the office's queue cannot pass the socket's buffer, and a small buffer would slow comparisons.

**Cost.** A long list needs a few round trips. A relay that withholds deliveries echoes nothing, so after 45 s the rest is sent without a limit.

**Test.** `ExceptionWindowTest`. Without the fix, its acknowledgements waited for 32, 404 and 452 s.
