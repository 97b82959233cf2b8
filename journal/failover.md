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

## A cut-off relay on one busy machine

`tools/benchmark single-host --rows 5000000 --offices 30 --gainers 20 --losers 4 --moves 1 --scenarios relay-cut` took 6.4 to 10.1 s. The offices' logs showed timeouts on the dead relay before their moves, for two reasons:

- The scenario restarts the offices, so they were being audited. An audit counted as resumable work, which gives the old relay another attempt. Only a reconciliation or a transfer counts now.
- One probe tried the other relays and then the silent one. If the others were unready for a moment, the next probe waited for that timeout, and its own was doubled. The silent relay now has a separate probe schedule, and the timeout of its extra attempt follows the duration of the successful one.

The changes were not measured separately. With both, three runs took 3.2, 3.7 and 4.0 s; a kill took 0.4, 0.5 and 1.3 s, and a pause 2.2 to 2.3 s. The cut is slower than the pause because it comes 5 s after the load starts on new processes, when the slowest office was still 3.4 s behind.

Later runs, on 52241d7, missed the target. Recovery in seconds, with the same sizes:

| `--scenarios` | Cut | Kill | Pause | Highest lag 4 s before the fault |
|---|---|---|---|---|
| `relay-cut,relay-kill,relay-pause` | 6.1, 7.2, 5.3, 7.0 | 5.2, 4.2, 1.2, 3.7 | 2.5, 2.4, 2.4, 2.2 | cut 9.2–10.9, kill 3.5–8.5, pause 0.2 |
| `relay-kill` | | 0.4, 0.6, 0.6 | | 0.2–0.4 |
| `relay-cut --seconds 180`, which cuts after 30 s of load | 2.2, 2.4, 2.2 | | | 0.2 in the one run examined |

`relay-cut` restarts all 30 offices and one relay, before the fault and again after it. Restarted offices compile their code, are audited, and check each row until the audit ends. In one sampled run the 8 cores then had no idle time for over 30 s, with up to 87 runnable threads, and the fault fell into that period. After the 5.2 s kill, the offices had reconnected within 2 s. The limit is therefore the cost of restarting offices under peak load. Why these runs were slower than the three above is not known; the two commits were not run alternately.

Separately, up to half of the offices that started together on one machine lost their first connection before Welcome. The relay's 10 s limit on the handshake is the probable cause, and is now 30 s.

To test for a regression, `--scenarios relay-cut` then ran once for 90d4440 and once for 0328d85 on each of three machines: 2.7 and
3.3 s, 4.7 and 8.2 s, 7.3 and 4.3 s. The spread within each commit is larger than any difference between them.

## Two dead relays

With two of three relays cut off, half of their offices first waited 1.5 s for the other dead one. Each then made two handshakes with the survivor, for its probe and its session.
An office already keeps a connection to each other relay, for the search for a later history. It now sends the probe on all of those at once, and its session continues on the one that answers.

With 750 checksum-only clients, 1,000 changes a second and two relays stopped by SIGSTOP, the longest lag was 5.1 s before and 3.6 s after, in one run each on a busy machine. The silence is 1.75 s of that.

## A relay that applies a large batch

At full size, one relay needed over 5 s for a move, and its 514 offices left it just before it finished. A relay that is writing a batch now counts as ready for 6 s. The limit is
short because that relay's machine stayed slow for minutes, and leaving it was not wrong. The gain was not measured.
