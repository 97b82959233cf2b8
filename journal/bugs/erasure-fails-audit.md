# An erasure made an audit fail

**Found by** the simulation, whose checker was then changed to accept the error. An independent reviewer of the tests (a model) listed that.

**Symptom.** An office's row was deleted at the source during an audit. The office reported "the comparison is closed" as its error, and reconnected.

**Cause.** An office without a row erases its removed values, which needs every snapshot closed. The audit's next scan failed.

**Fix.** The relay cancels the audit before the first such delivery of a connection. A retry, which also leads to an erasure there, waits for the end of an audit.

**Rejected.** Cancelling with EndComparison would clear the office's request for the audit. NewSchema keeps it, also in offices of 0.2.0. Deferring the
erasure instead of the retry would report a retained row as gone while its values are still in the file.

**What stays.** An audit that has found a difference still ends with this error, once, if an application's blocking checkpoint has released its snapshot.

**Test.** `SimulationTest`, which accepts only injected errors again.
