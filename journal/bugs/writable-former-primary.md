# A writable former primary keeps feeding its offices

**Found by** a reviewer of the manual (a model), where it was a known exception.

**Symptom.** After a promotion, a relay that reaches only the former primary delivers that server's writes.

**Why no fix exists.** A promotion sends nothing to the former primary. Its relay and offices observe the same if the standby has crashed, or was promoted as a test copy.
They must deliver in those cases, so they deliver in this one.

**Options.** Preferring the higher timeline would move offices to a test copy, and rewind them without a command. Stopping when a standby disconnects would stop the fleet
at each standby failure; a synchronous standby already gives that to those who choose it. A majority of relays says nothing about where the applications write.
Only the operator knows, and `accept-history` states it.

**Test.** `SplitBrainTest.writableFormerPrimaryFeedsItsOffices` is expected to fail.
