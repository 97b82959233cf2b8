# Two releases on one protocol

## Problem

A relay accepted only its own protocol version, rejected trailing bytes, and sent enums as ordinals. Both upgrades so far stopped every relay.
0.3.0 added a warning kind without a new version, which a relay of 0.2.0 could not decode. Its only negotiation was a last field of Hello that
an office dropped after any protocol error, so one error switched off the removal limits of its next session on any relay.

## How a new office recognizes an old relay

A relay of 0.3.0 rejects every Hello but its own, so the office must know before its first frame.

| Option | Judgement |
|---|---|
| Send the new Hello, and fall back after a rejection | A second handshake for each connection, or a remembered answer, which is the bug above. It is also wrong behind a load balancer with relays of both releases. |
| Always send the old Hello, and upgrade after Welcome | The old relay rejects any hint in it, and an old office rejects any offer. |
| ALPN | An old relay ignores the extension, so the handshake itself answers, for each connection. Chosen. |

## Fields

Tagged fields follow a record's fixed ones, as in Kafka's protocol. Version 4 is then the same formats without tags and terminators, so the
adapter is about 100 lines and no message is defined twice. Chunks have no tags. Their bytes are equal in both versions, and a mixed fleet
shares each encoding. A frozen copy of the old codec would have been easier to delete, but is 340 lines.

Offices of 0.2.0 and 0.3.0 both send version 4, and differ only in that last field. An office of 0.3.0 omits it too when it reports an
unavailable database, so the adapter refuses only an available office without it.

The reports at the source are a second protocol between releases. 0.3.0 ignores unknown properties but fails on an unknown warning kind,
so a later kind is stored in a second property.

## The removal limit

The plan was to delete the relay's count, because an office of 0.3.0 counts under RemovalLimits. That was half true: it skips the count in a
page merge, which is the path of every large removal, and for a table that the migration drops. The relay therefore keeps a plain count for
those offices. The map of orphans, the search over three horizons and the estimates for parked rows are gone.

A count of the whole table for each live delete would cost more than the delivery. The relay sends the number of deletes, and the office
counts only as many rows as prove the limit.

`resume` was meant to permit exactly one delivery, from the paused position to the horizon after the command. The ledger plans only to
recent horizons, and on a busy table a delivery to the head always has later changes, so the office would have been paused again forever.
The relay instead sends the numbers of later deletes and inserts, and the limit applies to those.

## Measured

Three relays and 30 offices of 0.3.0 on one machine, with a round trip of 40 ms and 1,000 updates a second that every office receives. In one run of
an upgrade, a rollback, three upgrades and `init`, no office was more than 0.62 s behind, against 0.26 s without a restart. The largest delivery had
510 of an office's 20,004 rows, and `verify` passed. The store was small, so the run says nothing about the time of a rebuild.

Later runs on the final formats followed only the changelog, with local data, parked and retained rows, a pause and offline offices.
[The manual](../docs/performance.md#upgrading) has their figures. They found one bug: an office that had received rules with `writes` under 0.3.0 got its outbox only with
its first delivery after the upgrade. It now creates it when it opens the database.
