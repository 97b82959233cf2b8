# Faults at full size

## The question

The fault test has a dozen offices and small slices. With 400 million rows and 1,500 office processes, one relay must take over a thousand sessions at once, a move's
transfers are in flight when a link fails, and an office loses power in the middle of writing 200 MB. That needs the memory and the separate disks and links of `full-fleet`:

1. How long do offices lag when two relays, the uplink, the source or an edge are lost, at peak load and during a move?
2. Are offices exact, with every confirmed local write, after they lose power during a move while the source crashes?
3. What gives first when the write rate rises, and does the system recover?
4. What does a move take behind 1 Gbit/s with edges in three regions?

Commit c2addc27 ran `full-fleet --seed 2701`, with two edges of 8 cores in each of three regions. Partitions dropped packets silently. Each fault ran once, unless two figures are given.

## Lost links

Offices followed the central relays. Ten were exact afterwards, and none of 655,520 local writes failed. Its two moves without a fault took 9.7 s each.

| Fault | At peak load | Starting 1.3 s after a move's commit |
|---|---|---|
| Two of three relays are cut off for 20 s | The longest lag was 2.9 s. | The move took 16.9 s. Other offices' p99 lag was 5.5 s. |
| The uplink is down for 25 s | Every office was current 6.3 s after it returned. | **The move took 120 and 99 s.** |
| The source is cut off from the relays for 20 s | Every office was current 15 s after it returned. | The relays had read the move, and delivered it in 6.8 s. |

- **The resumption of transfers gave first.** After the uplink returned, offices connected within 4 s, but only 2 to 7 gainers a second finished. A resumed transfer looked up the key of each of its
  500,000 rows, which took a quarter of a relay's CPU. The catch-up that follows it scanned the slice, on three threads. In the first trial most offices were also at one relay, after the earlier fault.
  A resumed gain now costs a relay a third of that CPU, and needs no scan within 45 s. **That has not run on a fleet.**
- A relay keeps its connections to the source through a partition that is shorter than its timeout of 30 s. TCP then doubles its wait before each retransmission, so the delay after the
  repair can be nearly as long as the partition. That is the likely cause of the 15 s; no packet was traced. A shorter timeout would end long statements, so it stays.

## Power loss and a crash of the source

Ten office machines lost power one after another, from 2.6 to 11 s after a move's commit. Four offices of each were on a disk that drops unsynced writes. At each of these 40, a till committed 20 numbered
rows a second with `synchronous = FULL`, and recorded each confirmation on another disk. At 3.8 s, the source's checkpointer was killed.

- All 40 files passed `integrity_check`, and had every confirmed row. Only three of them were inside the move's delivery when they lost power. Those three were later compared with SQL, and were exact.
- The source recovered in 14.5 s, and the relays captured again 0.5 s later.
- Of the other 1,200 offices, 1,199 became current. The harness had been paused, so that it would not end its nodes, and one of its local writers held that office's write lock.

## Edges

With 1 Gbit/s and 40 ms between the relays and the edges, five moves took **7.5 to 12.3 s, with a median of 9.4**. The last chunk arrived after 3.1 to 3.7 s, as without that link, and 90% of the offices had
committed after 5.5 to 7.1 s. The last machines lost up to 29% of their CPU to their hosts, or waited for their disk 44% of the time. Other offices' p99 lag was 1.4 to 1.7 s. Nine offices were exact.

A sixth move lost an edge 3 s after its commit, and took 12.3 s. At peak load, every office was current 5.6 s after an edge was killed.

**An edge that has been stopped cannot catch up an office whose position lies inside its gap.** It receives the gap as one change. Here all edges were stopped for 8 minutes while the offices followed the
relays, and the offices were stopped before the edges returned. Each then needed a comparison. An edge finished one every 2 s on half of its cores, and nine tenths of the offices waited at the edge that was ready
first. That run was ended after five minutes. The same offices were current at the central relays within 30 s. An office that keeps running moves past the gap, and is not affected.

## A higher write rate

| Offered changes a second | Achieved | Lag: median, p99 | Cores of each relay |
|---|---|---|---|
| 24,000 | 24,429 | 0.16, 0.52 s | 1.6–2.1 |
| 48,000 | 25,588 | 0.53, 2.8 s | 1.2–1.8 |
| 12,000, directly afterwards | 11,999 | 0.11, 0.24 s | 1.3–1.9 |

The source gives first, at about twice the peak rate, while its relays use a quarter of their cores. With more offices, [the office machines' CPU](chain.md) gives first. More data was not tried on real
machines, because the source's tables already fill its memory.
