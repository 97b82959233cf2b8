# The console of an unready relay called an outdated row delivered

**Found by** an independent tester of the console (a model).

**Symptom.** 15 s after a row had left the slice, the explanation was green. The relay was waiting for a lock or a synchronous standby.

**Cause.** Only the command checked readiness. The console needed just a loaded store.

**Fix.** The relay waits up to 10 s to be ready, and otherwise answers `unknown`. Answering at once would do so during every large batch.

**Test.** `ImpairedRelayTest.consoleOfUnreadyRelayDoesNotCallARowDelivered`, which failed without the fix.
