# Pacing large transfers by the uplink's queueing delay

## Problem

Behind a 1 Gbit/s uplink, the fleet's moves took 38 to 49 s where the bytes need 16 s, and offices left healthy relays 1,844 times because they
seemed silent. 200 transfers with 384 KiB in flight each are 0.6 s of that link, and a full queue also drops heartbeats and small deliveries.
The turns of [transfer-order.md](transfer-order.md) do not help, because a turn times out after 7 ms and so passes 225 MB/s.

## The signal

| Option | Judgement |
|---|---|
| Acknowledge each chunk, and keep one window for all transfers | A slow or stalled office occupies the window, and its own link's queue looks like the uplink's. Offices of 0.3.0 send no such acknowledgement. Not built. |
| The kernel's round trip time | It ignores a busy office, but Java has no access to it without a native transport, it ends at a TCP proxy, and delayed acknowledgements add 40 ms on idle connections. Not built. |
| Ping the connections that carry no bulk data | It measures what a small delivery meets. Chosen. The lower quartile of up to 12 connections ignores single offices. |
