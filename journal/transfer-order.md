# The order of large transfers, and where they continue

## Problem

A relay sent a move to its 67 gainers in equal shares, so all of them had their last byte near the end. The offices' processors,
which limit the move, waited until then. The network needs 1.5 s; the first offices should have their rows after a fraction of that.

The relay knows neither the network's capacity nor that of a link, and a blocked socket looks the same for both.

## Options

The figures are from the model in `TransferOrderTest`: 67 transfers of 10 MB, 450 MB/s shared equally among busy links, and the real
buffer sizes. The last gainer needs 1.49 s in any order.

| Design | Result |
|---|---|
| At most 16 transfers, oldest first (a prototype on `fleet`) | The median gainer was a second earlier, the last loser over a second later, and slow links lost 0.6 s. |
| 12 turns by deadline, lost after 7 ms of blocking. A link that blocks earns bytes that need no turn. | First gainer 1.33 s. With 200 transfers, a loser that came later had not finished after 1 s. |
| The same, but earned bytes only have priority, until the link has stayed slow for about half a second | First gainer 0.42 s, median below 0.9 s, last within 3% of the network's time. 150 links of 10 Mbit/s behind them took 8.15 s instead of 8. Chosen. |

The second design was a wrong guess. The first bursts congest the network, every link then blocks, and all earn enough to keep
it congested. In the third, everything passes through the turns, so congestion ends and only slow links keep blocking.

The first gainer's 0.42 s is its share: 12 transfers of 10 MB and the first buffers of the other 55.

**Limits.** Turns that time out still pass 12 × 128 KiB in 7 ms, or 225 MB/s, on eight cores. On a slower shared network the
transfers share it equally, as before; applying is then a small part of the time. Links between 26 and about 150 Mbit/s are together
limited to that rate. A controller for the number of turns was not built, because a move is over before it could converge.

## On the fleet

One run of two moves for each commit. Other changes lie between the two commits, and the second run had one slow host.

| Gainers' last chunk, s | First move: median | Last | Second move: median | Last |
|---|---|---|---|---|
| c4f6942, without turns | 3.2 | 4.5 | 2.3 | 3.0 |
| c3b0e8f, with turns | 3.0 | 4.6 | 2.3 | 3.4 |

The model's gain did not appear. A relay averaged only 180 to 240 MB/s, about the rate of turns that time out. Either the network
was the limit, and a longer timeout would restore the order, or the turns or the relay's processors were, and it would cost time.
[relay-stages.md](relay-stages.md) finds that the network was the limit, but that a longer timeout costs time, so the constants stay.

## Behind a load balancer

An interrupted load restarted whenever the next connection reached another relay, so it never ended on a link that broke every 5 s.

| Option | Judgement |
|---|---|
| Equal chunks on every relay | The other relay must plan for the same horizon, which it keeps for 45 s, sort every load, and know which rows the first relay dropped for P6. |
| Plan anew, and skip chunks whose hash the office has | Under writes, many chunks of 4,096 rows differ each time. |
| Return to the relay that has the transfer | Chosen. It also continues comparisons, and adds nothing to the arguments for P2 and P6. |

Welcome names the relay's process, Hello may require it, and any other relay rejects the connection before it asks the source.
A search ends after 32 misses, or when it has taken as long as the work. The first two options were not built.

A transfer whose relay has died starts again elsewhere. A move is planned there from the same shared rows, and 33 more gainers
take 0.75 s of that relay's network, by calculation. On a slow link the office loses the time of the bytes that it had.

## The search for a later history

Every office opened a TLS connection to each other relay every 10 to 20 s: 200 handshakes a second on `fleet`. It now keeps those
connections, so a probe is one short record each way, and a relay of three has 1,000 more idle connections. A hint outside TLS would have
needed none, but would have been the only unencrypted message.

## Resuming 200 transfers at once

On the full fleet, the uplink went down for 25 s just after a move had begun. The gainers then needed 50 to 90 s. A resumed transfer looked up the key of every row under its own lock, encoded the
rows from their images, and ended with a catch-up that scanned the office's slice on one of three threads.

It now checks a chunk's rows by id under one lock, and gathers the current ones from the shared columns. The catch-up takes its candidates from the batches in memory, while they reach back to the plan.

| CPU for a transfer of 535,000 rows, after 360,000 later changes; 30 million rows; three groups of eight offices | Before | After |
|---|---|---|
| Filtering and encoding | 825, 695, 632 ms | 369, 292, 197 ms |
| The catch-up, whose scan grows with the store | 65, 47, 92 ms | 25, 17, 15 ms |

Planning again from the office's position was not built. Each office would reach another head, so no chunk would be shared either, and a slow link would lose its bytes.
