# An unchanged freshness time hid a hand edit

**Found by** an independent tester of offices (a model), from reading.

**Symptom.** After two freshness checks within one second, the next local edit of a replicated row requested no audit.

**Cause.** SQLite appends nothing to the WAL for an update with equal bytes. The write monitor still skipped one commit as the office's own,
which was the application's.

**Fix.** Only an update that changes the time counts as a commit.

**Test.** `FreshnessTest.doesNotHideAnEditAfterAnUnchangedTime`.
