# A switchover that lost no change needed `accept-history`

**Found by** an independent tester of failovers (a model).

**Symptom.** A current standby was promoted, and the idle primary stopped 20 s later. Offices showed `foreign history`, although the dry run listed no row.

**Cause.** A time window adds horizons without any write, and offices commit those positions. The promoted server lacks them.

**Open.** The promoted server cannot know what a lost horizon had. A fix must compare each such office with the source before it admits it, or let offices report
their last position with a change. The first cannot tell a lost delete from a new insert, and the second changes the protocol and the office's state. Neither was
built. Offices keep their rows, and `status` names the command.

No fix within the relay is exact. Suppose that the lost horizon had deleted a row instead, and the new primary inserts none. Its tables and the office's Hello can be the
same as here, so a rule that admits this office also rewinds that one silently.

**Test.** `HistoryTest.promotedStandbyLacksHorizonWithoutChanges` is expected to fail.
