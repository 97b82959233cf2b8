# What an edge may know and say

## The problem

An edge stands in a regional office or a shop, so it must be assumed to fall into other hands. It must still admit offices while it has no
connection to a central relay. Tokens already in use had to keep working, and of those the source has only the SHA-256 of each secret.

Sending the edge that hash, and letting offices send their secret as they do to a relay, would have needed almost no code. The edge could then act
as each office at the central relays for good, and sign its writes.

## Proving a token

| Option | Why, or why not |
|---|---|
| A key for each edge and token, HMAC(hash, edge) | Cheap, and it authenticates the edge too. But an office's edge can follow either edge of its region or a central relay, so its keys would depend on its parent, or each would need a call to a central relay. |
| **An Ed25519 key derived from the hash** | Chosen. The public half is the same for every edge, so a region's edge passes it on unchanged. |
| A challenge from the edge, in place of the TLS exporter | One more round trip. The exporter needs one reflective call for the native TLS provider. |

The cost is that the hash becomes a credential at edges. Central relays therefore still require the secret, which an edge sends them encrypted.

## Trusting an edge

A certificate for "region 3" was the first design, and is not enough. An office does not know its region, so it would accept any region's edge,
and the edge of a region that it has left could feed it rows for good.

| Option | Why, or why not |
|---|---|
| Certificates that expire | A branch's clock can be wrong, and an edge must outlast an outage of any length. |
| A signed list of offices for each edge | One signature for each change, and the office would learn the other offices' ids. |
| A fresh proof from a central relay whenever the region differs | It needs no clock, but adds a call to the handshake, and state to match it. |
| **A permit for each token: region, time and revoked edges, under an HMAC** | Chosen. The office keeps the latest. |

The permit's time is the source's clock at its issue, and not the time of the move. With the latter, a restore that undoes a move would bring back
an older permit, which the office would refuse for good. A permit straight from a central relay always counts, in case that clock was set back.

Three smaller holes appeared only on writing down what the edge can send:

- `UNAUTHORIZED` makes an office exit, so any edge could have stopped any office that contacted it. A central relay now signs that statement.
- Hello has the office's last error, which can quote a row. The office sends it only after the permit, which costs a round trip.
- A region's edge passes on the request of an office's edge for a certificate, and could have put in its own key. The request now has a tag.

## Replicating the log, or what follows from it

The plan was to put a parent behind `ControlPlane`, and to filter the log's entries by region. But token entries have the hashes, so each would have
had to be rewritten, and the edge would have needed the rules of identity, bindings and confirmations as well. The parent sends the result instead:
a public key, a permit and a grant. The interface that both kinds of node implement is therefore `AccessControl`, one level higher. An edge saves
nothing, since it may not serve after a start until it has reached a parent.

## Status

Sending each session's status upward would cost an estimated 600 bytes for each office and second under load. The edge runs the relay's own publisher
instead, which already writes only the rows that are due, and a central relay checks and executes its statements. Three values turned out to be shared
between regions, and each needed its own guard: the descriptions of schemas, the marks on lost lineages, and warnings that make `verify` fail.
