# When an office changes relay

## Problem

An office must leave a killed, paused or cut-off relay within 5 s. A fixed timeout that short also fires when the office, its link or every relay is merely slow, and a move discards a transfer in progress.

## Design

The office keeps its connection while it probes the other relays, and moves only if a probe succeeds while the cause persists. Silence counts only time spent waiting on the socket.

## What failed

The first policy left a relay after one "not ready" heartbeat, for any relay that was ready at that instant, and returned as soon as the preferred relay answered a probe. In the first `single-host` run a saturated disk made all relays unready for moments. Offices made 278 moves away and 413 moves back, and some deliveries of the reassignment began only after 30 s.

Now an office needs two such heartbeats, stays while chunks arrive, and asks in its probe for a relay that has been ready for 5 s, or 15 s for a return. After 30 s it takes any ready relay, because one that stays behind the source must not keep its offices. The three changes were not measured separately. They delay the return to a recovered relay by about 15 s.

## Measurements

90 office processes, three relays and a source without fsync on one otherwise idle 8-core AMD EPYC. A transaction about every 50 ms changed two rows of each office, which is well below peak load. The failed relay had 31 offices. The gap is the longest time, from the fault on, that any office went without a commit. Three runs of each fault:

| Fault | Gap, s | Until all 31 had returned after the repair, s |
|---|---|---|
| SIGTERM | 0.42, 0.27, 0.24 | 27 |
| SIGKILL | 0.69, 0.29, 0.28 | 27–28 |
| SIGSTOP | 2.13, 2.13, 2.07 | 21–22 |
| No packets between the relay and offices | 2.08, 2.10, 2.04 | 4 |
| No packets between the relay and the source | 3.90, 3.94, 3.87 | 22 |

The largest delivery after a fault had 146 rows of a 1,000-row slice, so none was a snapshot. `verify` found every office exact at the end.
