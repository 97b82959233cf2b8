# Pauses, removal limits and the dry run of accept-history

## Problem

A mistaken DELETE emptied every price list within four seconds, a truncated rules file dropped five tables, and
`accept-history` discarded rows that nobody could list first. No option below was timed; the costs are counts from the design.

## How a pause reaches every relay

`pause` must return only once no later commit can be delivered, although a relay may be suspended or unreachable.

| Option | Cost | Verdict |
|---|---|---|
| Ask each relay for an acknowledgement | None in normal operation | The command cannot finish while a relay is suspended |
| Poll with the credentials, under a lease | The command sleeps for the lease, and a slow poll stops all deliveries | Depends on clocks |
| Read the pauses with every horizon | One more statement, up to 66 times a second | Exact, but on the critical path |
| Make a pause part of the catalog checksum | One compilation of the rules for each pause and relay | Chosen |

No horizon can follow a changed checksum without a new catalog state, and that state stores the pauses. A session checks the pause after it has planned a delivery, so the order of the two reads is enough.

A resumed office is always caught up to the head. The live path ends a delivery at a large batch, and would have sent
a mistaken DELETE before its correction.

The first design handled the start of a pause and guessed wrong about its end. A review reproduced two ways to deliver a change that
had been undone before `resume`:

| First design | Failure | Now |
|---|---|---|
| A relay reads the source's current pauses before each new catalog state | A relay that lags reads the resume, and then applies the mistake | It follows the pauses of its own horizon. A pause precedes its batch, and a resume follows it, because that batch may hold the correction. |
| A session remembers that it found its office paused | One that awaits an acknowledgement throughout the pause never looks. It deleted 6,000 of 6,000 restored rows. | The relay keeps the horizon of each resume, and no delivery ends before it |

## Removal limits

The relay decides, since an office would first have to receive the delivery. A plan has its net removal for each table, and the
relay counts the remaining rows only until it has enough: one row for up to nine removals at 90%.

`resume` exempts one delivery, that from the position at which the office was paused. An exemption for all horizons before
the `resume` was the first idea. It never releases an office whose position is from a lost history, with a higher number. A
`resume` after an operator's own `pause` exempts nothing, because nobody has seen the removal yet.

## What init compares

Compiling the installed rules fails exactly when `init` is most needed, after a migration that they do not fit. The bindings
therefore record the delivered tables and columns. For source schema 3 the catalog state gives the tables.

## The dry run

An audit compares an office with a relay's store, but no store can follow a restored dump before `accept-history`. Starting
the new epoch early would have changed the source, and reconciled the offices that are not ahead. The relay instead takes the office's
next connection, and compares its inventory with the slice that SQL computes, as `verify` does.

## A frozen office database

A socket timeout would also end a long index build. A watchdog opens a connection only after 10 seconds in which no call
has returned, and aborts the others if that times out. It cannot detect one frozen backend of a working server.
