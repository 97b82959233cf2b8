# One history after a failover of the source

## Problem

A promoted standby and its former primary have the same system identifier, and give the same transaction ids and horizon
numbers to different commits. A relay verified its horizon on its polling connection, but pinned the horizon of a table copy
on new connections. After the address had moved, it read one server's journal between snapshots of both, and published
the result under a position of the promoted server. Nothing could detect that afterwards.

Separately, `accept-history` superseded only positions created before it ran. A writable former primary keeps creating later
ones, and its relay stays ready, so its offices had no reason to leave and would have been refused.

## Reads

| Option | Result |
|---|---|
| Check a horizon's identity at each call site | Six kinds of connection in capture alone, and the credential and state connections would stay on the former primary |
| Give the feed a source that refuses any other server | The same gap outside the feed |
| The newest connection selects the server, and all connections to another are aborted | Chosen: `ServerAffinity`, one query for each new connection |

A server is its postmaster's start time and the database's oid. A read that is validated on a second connection also checks
that the first is still open, and each journal read checks both of its horizons. An idle relay opens no connection, so it opens
one every 10 s. The driver's `targetServerType` is `preferPrimary`, and the refusal of a standby is ours.

## Acceptance

Only an office can reach relays of both histories, so the office searches: one probe of each other relay every 10 to 20 s.
Its cost was not measured. A history supersedes a position in three cases.

| The position | Needs |
|---|---|
| was created before the acceptance | The source's clock |
| is in an epoch that had ended in this history at the acceptance | Nothing else |
| is in an unknown epoch of a history that was accepted earlier | The office reports that time |

The third case is a former primary that restarted. Superseding every unknown epoch was rejected: a server that had ever been
accepted would take offices back from its own promoted standby. The office keeps the time in memory. If it restarts in that
case and no relay of the former primary welcomes it, it keeps its rows until a second `accept-history`. Encoding the time in
the epoch id would leave about 20 random bits.

## Results

| Build | Fault test | Result |
|---|---|---|
| e6b9648 | The five scenarios and the suite's short run: 350 faults, source failovers included | Passed: 10,561 states, none wrong |
| 0a2237c | `depots --only failover --failovers 2`, seeds 6 to 11 | Failed for all six seeds, with 320 to 481 states in violation |

## Wrong guesses

- The first regression test waited for the promoted server's rows to arrive with the copy. On the released code they never
  do: the promoted server's catalog shows no rewrite, so nothing is copied and only the position changes sides.
- The first fault runs passed on the released code. The relays' URLs were derived from the writers' URL, so all used the
  writers' proxy and moved at once.
