# `wait` and `verify` skipped running offices after an outage of relays

**Found by** an independent tester of upgrades (a model). Just after a relay had become ready, both exited 0 without half of the offices, which were between two attempts to connect.

**Cause.** `wait` expected an interrupted office only for a minute after its last session, even if no relay had run since. `verify` allowed 3 seconds.

**Fix.** A relay publishes that it became ready less than 10 seconds ago, and commands then wait for every interrupted office. The start of its connection to the source
would not do, because a rebuild can follow it.

**Cost.** In those 10 seconds, an office that ended during an outage delays these commands by up to 10 seconds.

**Test.** `StatePublisherTest.waitIncludesAnOfficeWhoseRelayHasJustEndedLongOutage`.
