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

## The rate

The queue integrates the excess rate, so each round of 100 ms corrects the rate by the delay's change and by its distance from a target.
The target grows as the rate falls, as in Swift, so that relays converge and other traffic cannot starve them.

| Step | Result |
|---|---|
| Start at 32 MB/s and double | On the model of a 450 MB/s network, three of the four tests of transfer order failed, because the ramp is a third of the move. A relay now limits nothing until it has seen a queue. Its first congestion is therefore the worst. |
| Keep a probe's last answer for 3 s | With busy offices, stale answers held the estimate at 0.6 s and the rate at its minimum. Moves took 53 and 30 s instead of 19 and 13. Answers now expire after 100 ms, and the rate stays above a sixth of one that the uplink has sustained. |
| Count a new probe's first ping by its age | That is a lower bound, so the queue looked empty and the rate doubled into it. |
| Grow whenever a step has waited | Small deliveries wait too. They quadrupled the rate between two moves, and the second had a p99 lag of 1.9 s. Growth now needs half of the rate to be in use, and is at most 28% a round. |

## Measured

Three relays and 300 offices on one shared machine, with a packet forwarder between two network namespaces: 200 Mbit/s, a round trip of 40 ms and a
queue of 1 s, with CUBIC. 200 offices gain 1.5 MB each, which needs 12.3 s. The lag is that of the other 100 offices. Runs alternated, with two moves each.

| | Last gainer, s | Other offices' p99 lag, s | Dropped packets |
|---|---|---|---|
| 0.3.0, first move | 13.2, 13.5 | 3.5, 3.5 | 5,900, 5,900 |
| 0.3.0, second move | 13.2, 13.7 | 2.8, 2.5 | 2,900, 5,000 |
| Paced, first move | 19.2, 14.8 | 1.4, 1.1 | 0, 0 |
| Paced, second move | 14.1, 13.9 | 0.38, 0.42 | 0, 0 |

The same at 1 Gbit/s, with 5.6 MB for each gainer, which needs 9.0 s. Other work saturated the processors during the first run of each.

| | Last gainer, s | Other offices' p99 lag, s |
|---|---|---|
| 0.3.0, first move | 45.2, 10.2, 10.7 | 12.3, 1.0, 1.6 |
| 0.3.0, second move | 9.5, 9.9, 9.4 | 1.0, 1.1, 1.0 |
| Paced, first move | 42.6, 12.9, 11.6 | 0.58, 0.38, 0.33 |
| Paced, second move | 15.8, 10.1, 9.8 | 0.31, 0.29, 0.11 |

With free processors, pacing costs 2 to 7% of a move once the rate is known, and more in a relay's first congestion, when the rate falls too far while the sockets drain.

**Wrong guess.** I expected this rig to show the fleet's failovers. 0.3.0 had none here, and with BBR its p99 lag was only 0.4 s, against 0.3 s when paced.
Whether pacing cures the fleet's 42 s is unmeasured.

**Limits.** A queue that is shorter than the target gives no signal. With one of 30 ms, an earlier version of the controller left the lag as it was, at
0.4 to 0.6 s, and its moves took 14 to 24 s against 13.7 s. Processors that are saturated at most offices look like a queue.
While the rate binds, a slow link may never fill its socket, and then waits behind the transfers with earlier deadlines.

## A window of transfers in place of the rate

The rate controller above was replaced; commit bfc15040 has it. It harmed the case that it should not touch. On one machine, with 500 sessions and no
network limit, one pause of the relay looked like a queue of 0.1 s and set the rate to 50 MB/s, which then grew by a quarter in each round that it bound. Four first and
second moves took 9.7 to 12.7 s and 5.1 to 7.3 s. With the window, and nothing else changed, one run took 5.7 and 4.8 s.

A rate must be found by integration, and every wrong sample stays in it. But each transfer has at most 384 KiB in flight, so on a full uplink the round trip is proportional
to the number of sending transfers. One sample gives the right number, TCP's acknowledgements then clock the bytes, and a number that is too low by mistake still fills a fast network.

| Step | Result on the rig above |
|---|---|
| Target of 25 ms; one transfer more than the proportional number, for fairness | 1 Gbit/s: 11.6 and 9.7 s where the bytes need 9.0, with a p99 lag of 0.27 and 0.12 s |
| The same at 20 ms, while other work saturated the machine | 36.7 and 17.7 s. Pings were 30 to 80 ms late with an empty queue, and the window stayed at 3 to 5. |
| Shrink only if the transfers' own rate explains 100 ms, and grow by that rule up to 20 | 300 Mbit/s, bytes need 8.9 s: 17.0 and 10.7 s. The noise of the pings was still half of the target. |
| Target of 20 ms plus the round trip | 12.9 and 10.0 s, but a p99 lag of 1.4 and 0.8 s: the window doubled before the first transfers had left slow start. |
| Grow only after the window has been full for seven round trips | 400 Mbit/s: **11.3 and 9.4 s, with 0.36 and 0.17 s**. The first move includes about 1.5 s of cold code. |

Each row is one run of two moves on a shared machine, and the rows differ in its load. The slower links leave the rig's processors some slack.

The window also replaced the turns' timeout of [transfer-order.md](transfer-order.md). A blocked link kept its turn for 7 ms, so 12 turns could pass as little as 225 MB/s, and the
fleet's relays sent about that. A turn now ends with the encoding, and the window gives the order: about 21 transfers on a network of 450 MB/s. In the model, the median gainer ends
at 0.67 of the network's time instead of 0.6. Live deliveries enter the window before loads, since a load's deadline passes long before a mass load ends.

**Limits.** A slow link waits for the fast ones with earlier deadlines, now on any network that they fill. Giving every transfer its first five steps at once would find the slow
links, but those 43 MB are a second of a relay's share of 1 Gbit/s. A queue that is shorter than the target gives no signal. Offices of 0.3.0 answer no pings, so their transfers share the network equally.

## A relay that its host pauses

In one of six moves behind 1 Gbit/s, the last tenth of the offices needed 18 s more. One relay had lost 27% of its CPU to its host, and had sent 476 MB when the others
had sent 628 and 721. It then sent at about 11 MB/s, which is one or two transfers. Nothing traced that run, so the cause is inferred.

A pause delays the pings and lowers the measured rate in the same round, which defeats the rule that compares the two. Each such round shrank the window, and also restarted the seven round trips
that growth needs. A trace of a relay that signals stopped for 27% of the time showed its window between 2 and 7. So a decrease was made to take the largest size that any of eight measurements gives.

| Model, with 40% of one relay's rounds disturbed | Before | 6 measurements | 8 |
|---|---|---|---|
| Its share beside two other relays | 4% | 19% | above 25% |
| Use of the uplink when it is alone | 92% | above 95% | above 95% |

On the rig, with that relay, 400 Mbit/s and bytes for 10.2 s, the difference is within the noise: 14.0 and 11.4 s, and 13.4 and 11.4 s, against 13.3 and 11.8 s before. The rig did not reproduce the long tail.
A real queue was then answered after 0.4 s instead of 0.05.

**The fleet rejected it** ([patch](patches/uplink-window-samples.patch)). Both builds ran once on the same machines of `full-fleet`, behind 1 Gbit/s and 40 ms, and differed only in that class. Six offices were exact in each.

| | Eight measurements | One |
|---|---|---|
| Six moves, s | 26.6, 42.1, 36.6, 32.4, 28.4, 30.0 | 20.8, 22.5, 25.6, 19.3, 37.0, 21.3 |
| Other offices' p99 lag, s | 2.2–3.9 | 1.7–2.2 |
| Warnings; the first ones of the left column were timeouts of new connections | 214 | 59 |

The long tail of one move in six is still there, and its cause is open. The other offices' p99 was 0.7–1.5 s with commit f257eab8 on other machines, which logged no warning.

## A window that cannot grow

The slow relay of that tail sent 11 MB/s although the uplink was empty, and an empty queue doubles the window. So the relay must have measured a delay that was no queue.
Those runs added the 40 ms to running machines, and a connection's base round trip is its minimum over five to ten minutes. With a base of 1 ms, every ping is 40 ms late, and only the rule by the transfers' own rate lets
the window grow. For two transfers of 5.5 MB/s that rule gave 2.8, which rounds down to 2. **A relay that one pause had pushed to two transfers stayed there, at 11 MB/s.** From three it recovered.

This explains the rate and the rarity, but no trace of the fleet's move exists, and it is not known for each run when the delay was added. A backup line causes the same change of route.

| Change | Effect in the model |
|---|---|
| That rule adds one transfer, as the other does | The window leaves the fixed point within a second. |
| The lower quartile of the last 128 delays without transfers counts as base | The cause itself ends after some seconds without transfers. A shorter history would take the queue of a relay that started a second earlier for the base. |

The added transfer does not restore a relay's share while the others keep the uplink full: after 4 s it had 5 of 45 transfers. That costs no time, since it takes the whole uplink once they end.

With those changes the rig ran once at 300 Mbit/s, with the round trip raised from 1 to 40 ms, while the host took half of the processors. The base followed the route, but the moves took 25 and 24 s where the bytes need 8.
Pings were 100 ms late, the forwarder was starved too, and windows of one or two measured almost no rate, because a transfer counts only after five steps without a wait. So a second fixed point exists under noise.
A relay now remembers the rate that the uplink has carried, and always admits the transfers that reach it without a queue: five for a third of 1 Gbit/s.
Counting every step after a transfer's first five would raise all windows, as the rejected change did, and was not tried without real machines.

**On a quiet host the rig then reproduced the tail.** Three relays, 100 gainers of 150 offices, 300 Mbit/s, and the same change of route; the bytes need 8.2 s. The builds alternated twice, with three moves in each run.
The three changes were not measured apart.

| Last gainer, s | First move, in cold code | Later moves |
|---|---|---|
| Before | **25.3**, 12.4 | 11.7, 11.5, 13.2, 12.6 |
| After | 14.3, 12.5 | 9.4, 9.0, 9.1, 9.8 |

In the move of 25.3 s, one relay's trace shows a window of 1 for 22 s, with a base of 4 to 9 ms and a delay of 28 to 63 ms. The other offices' p99 lag was 0.1 to 0.4 s with both builds.
