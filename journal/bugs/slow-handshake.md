# An office never connected over a round trip above 6 seconds

**Found by** an independent tester of offices (a model), with a proxy that answered `CONNECT` after 7 s.

**Cause.** Each step of a connection had at most 6 s.

**Fix.** When that expires, a background handshake waits 30 s, which is the relay's limit for authentication. If it succeeds, twice its duration becomes that relay's longest timeout.

A longer timeout for all would spend more than the promised 60 seconds on unreachable relays after an outage. The first draft forgot each measurement when the concurrent attempt of 6 s failed, and its test caught that.

A relay that is silent for 15 s still counts as dead. At that round trip, a handshake, Hello and one comparison already exceed the 60 seconds.

**Test.** `UnreliableLinkTest.officeConnectsOverRoundTripOfSevenSeconds`.
