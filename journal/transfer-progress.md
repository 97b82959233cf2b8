# Continuing a transfer on any relay

## Problem

A transfer resumed only between the same two processes, by chunk index. A restart of either, or a failover, repeated the whole download.
[transfer-order.md](transfer-order.md) rejected equal chunks on every relay and skipping chunks by hash, because most chunks change within a minute.

## Options

| Option | Judgement |
|---|---|
| Compare the spool with the new plan by hash buckets | Half of the plan differs, so the comparison lists nearly all keys: about 12 of a row's 17 bytes. Not built. |
| A filter of the spooled rows' hashes | Exactness needs about 40 bits a row, upstream. Not built. |
| Send in 16 passes by key hash | It needs no key order, but destroys the order that page merges and delta encoding need, on fast links too. Not built. |
| A key range and the horizon of its rows | Two ledger queries give the rest, and the office sends about 50 bytes. Chosen. |

A row in the range either has not changed since that horizon, and is in the spool, or is in the ledger's difference from it. Nothing
depends on how either relay chunks, clusters or numbers its rows.

## What the range needs

- **A plan is only nearly sorted.** Shared rows precede listed ones, and huge rows go last. The range ends at the lowest unsent key, which
  the relay finds by reading the table's remaining rows once, and it then orders the groups by that key. A wrong guess about the order can
  thus cost progress, but never a row. The scan is a second pass over the rows, so only slow links get it.
- **The office drops spooled rows beyond the range.** Otherwise the relay would have to delete every key that has left the slice since, which
  reveals keys that the office never received.
- **Corrections go first**, so that the whole range is at the new horizon before it grows, and one horizon describes it.
- **A resumed plan reports nothing.** It omits rows that have changed, and a row that then changes back would be in no difference.

## Measured

One office gains a table of 25 MB, 4 MB or 1.6 MB, which takes 10 updates a second meanwhile. Its link is a packet forwarder between two network namespaces.
With faults, its relay is killed at half of the bytes and the office at three quarters. Each cell is one run on a shared machine: seconds until
the commit, and bytes on the link for each byte of payload. The rows matched the source in every run.

| Link | The payload needs | No fault | Two faults | Two faults, 0.3.0 |
|---|---|---|---|---|
| 10 Mbit/s, 40 ms | 19.5 s | 24.1 s, 1.02 | 25.9 s, 1.03 | 39.2 s, 1.78 |
| 1 Mbit/s, 40 ms | 32.5 s | 35.1 s, 1.03 | 37.8 s, 1.06 | 61.0 s, 1.78 |
| 256 kbit/s, 600 ms, 1% loss | 50.8 s | 57.6 s, 1.03 | 71.4 s, 1.16 | 105.6 s, 1.80 |

The first progress follows 0.7 to 1.5 MB, because the relay learns only from a full socket that a link is slow. An earlier fault repeats those bytes.

## Why a test repeated a whole transfer

`ContinuedTransferTest` twice received 30.0 MB in place of 17, on a machine with a load of 40 to 80. The first guess was a membership log that a restart had lost, and nothing supports it.

- In one run the second relay had copied the source after the office's position. It could only reconcile, which reports no progress. That remains so, and has a test.
- In the other it had the earlier horizon. 30.0 MB is also the total if no relay ever reports progress, and a relay counted a link as slow only if it blocked for 40 ms a step. A link of 10 Mbit/s needs
  100 ms, so a starved relay that needs 60 ms of those for itself never saw it. That is reproduced with a simulated clock, though not proved for that run. A transfer now also counts as slow by its own rate.

A proxy hides a slow link for as many bytes as it buffers, and Linux can grow a receive buffer to 32 MiB. Those bytes have no progress.
