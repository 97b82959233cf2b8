# Publishing relay and office state

`status`, `wait` and `parked list` take only the source's URL, and must tell the truth with relays down, paused or
stale. An idle source should get almost no writes. The costs below are computed, not measured.

| Question | Rejected | Chosen |
|---|---|---|
| A relay wakes from a pause and publishes an old session | One row per office, fenced by position: a restored office file legitimately lowers it. Fenced by a timestamp: one wrong timestamp locks out the right relay for the whole session. | One row per (office, relay). Nobody overwrites another's row, and the reader prefers an open session on a running relay, then the latest session. |
| Is a relay up? | A heartbeat row: detection within 5 s costs about 40,000 writes per relay and day on an idle source. | The publisher's read-only poll shows in `pg_stat_activity`. A killed relay is down at once and a paused one after 5 s, for one write per 30 s. |
| Progress of 1,500 offices | A write per office and second: 900,000 dead rows behind a transaction that stays open for 10 minutes. | At most 100 routine row updates a second per relay. `wait` stores its horizon, and relays publish an office when it passes that. |
| 300,000 exceptions | A row each. A NUL, or a character outside the database's encoding, in one office's message would fail the batch of every office. | A row per page of up to 500 entries, as ASCII JSON. |

## Wrong guesses

- "Connected" seemed a sufficient default for `wait` and `verify`. A trial on Pagila with two relays showed otherwise: an
  office that returns to its preferred relay has no session for about 200 ms. `status` showed it as disconnected, and
  `verify` failed on both offices. A rule change likewise ends every session. Both commands now allow time to
  reconnect, and a request follows its office to the new relay.
- The state of an exception seemed enough to correct the ledger's counts. But a parked insert, update and delete change
  the count by −1, 0 and +1, so the office now reports which applies.
