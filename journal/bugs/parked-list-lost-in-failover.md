# A failover lost the list of parked rows

**Found by** an independent tester of failovers (a model).

**Symptom.** After a failover without lost deliveries, `parked list` stayed empty, and `explain` said that the office had the parked row.

**Cause.** Relays commit the list without waiting for standbys. An office sends it again only after a change or in a new session.

**Fix.** On each new connection, the publisher counts the pages that it has stored, and makes an office reconnect if any is missing. Synchronous commits were rejected:
`status` must work while a standby is down. The request waits until the relay is current. A first version ended sessions while a restored dump blocked the relay,
so that the dry run skipped running offices, which `SourceRestoreTest` showed.

**Test.** `LedgerReportTest.officeRepeatsListThatTheSourceHasLost`.
