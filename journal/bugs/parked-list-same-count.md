# `wait` accepted an old list of the same length

**Found by** an independent reviewer of fixes (a model).

**Symptom.** One transaction replaced 100,000 refused rows by as many others. After `wait`, `parked list` printed the old keys without a notice.

**Cause.** Only the counts showed that a list was outdated, and an office delays a long list.

**Fix.** A relay marks a list as outdated when the next one begins. Before its Ack, an office announces a change that the counts do not show, by an empty page that is
not the last. An office of 0.2.0 announces nothing, so its list is marked only when the next one begins.

**Tests.** `StatePublisherTest.waitIncludesAnAnnouncedListOfTheSameLength`, `OfficeSessionTest.announcesChangeOfLargeListWithSameLengthBeforeAck`.
