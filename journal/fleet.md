# Following the bottleneck on 1,500 offices

`tools/benchmark fleet` on 8-core AMD EPYC virtual machines: a source, three relays and eight office machines. Their
processors differ by up to a factor of two, and their traffic passes through tunnels that use the machines' own cores.

| Commit | Rows | Move, s | Gainers' first message, median | Uninvolved p99 | Peak p99 | Office cores at peak |
|---|---|---|---|---|---|---|
| 0b59a0a | 50M | no result: the 24 GB office disks filled | | | | |
| 3191766 | 36M | 46.2, 39.8; floor 20.0 | 6.5, 5.5 s | 25, 20 s | 3.9 s | 37 of 64 |
| ac76928's change, parallel closure | 36M | 46.0, 42.4 | 3.3, 5.1 s | 25, 23 s | | |
| 14cbce8 | 36M | 34.6, 33.1, 32.6 | 1.4, 1.0, 1.0 s | 2.3, 0.8, 1.1 s | 337 ms | 28 |
| fdecf95 | 30M | 37.0, 36.2, 36.6; floor 16.0 | 1.3, 1.2, 1.2 s | 1.4, 0.9, 0.9 s | 270 ms | 30 |
| e64af34, 24 office machines | 50M | 12.9, 13.2, 13.6; floor 10.0 | 1.3, 0.9, 0.9 s | 1.2, 0.9, 0.9 s | 204 ms | 32 of 192 |

The third and fourth runs verified 15 offices, and the others 61. A fleet run takes a quarter of an hour, so several changes
went into each, and only the stage times tell them apart.

- **Relays stalled for over 2 s in a move**, reported themselves unready, and lost their offices. The membership log is now
  written on its own thread, the closure is parallel ([store.md](store.md)), and offices tolerate a brief stall
  ([failover.md](failover.md)).
- **Updates to the moved list broke the sharing of its chunks**, by reasoning: each office merged a different number of later
  batches. A delivery now ends at its last large batch. This did not change the move's time.
- **Planning took 0.3 s of CPU per office.** The profile blamed a hash map, into which the compiler had inlined the real cost:
  two set look-ups, each a cache miss, per office and entry. `ChangeIndex` transposes the sets once per batch. With the closure's
  last changes, the first message came 2 to 4 s earlier.
- **Live deliveries competed with the move.** Pacing and checkpoint changes ([office-speed.md](office-speed.md)) cut the
  uninvolved offices' lag twentyfold.
- The last 8-machine run is 10% slower than the one before. Its smaller catalog gives 3% more row writes; the rest is unexplained.

**What limits it.** Eight machines spend 30 of their 64 cores and 1,260 MiB/s on peak traffic alone, while the floor is
measured with the office processes stopped. The floor itself is above the 10 s target. With three times the machines and the
same relays, the move is 2.8 times faster, so the relays are not the limit.

**Relay memory.** G1 grew to 6 GB of mostly garbage. Limiting the young generation helped little. A fixed marking threshold and
tighter free ratios gave 4.0 GB against 4.9 GB in one comparison, and were not adopted then; see [relay-memory.md](relay-memory.md).

## After the work on large and live deliveries

See [large-deliveries.md](large-deliveries.md), [live-deliveries.md](live-deliveries.md) and
[parallel-closure.md](parallel-closure.md). Rows with the same letter ran on the same machines, in this order and not alternately.
The floor's own loop became faster after c8ba460.

| Commit | Machines | Move, s | Floor | Last loser | Median first message | Worst uninvolved p99 | Peak p99 | Office cores at peak |
|---|---|---|---|---|---|---|---|---|
| 8016c48 | A, 8 | 47.0, 35.2, 39.3 | 16.7 | 19.5, 17.9, 16.8 | 1.2, 1.0, 1.0 | 22.8, 3.8, 19.1 | 390 ms | 29 |
| c8ba460 | A, 8 | 30.7, 24.4, 25.1 | 17.4 | 10.7, 8.8, 9.7 | 2.5, 1.6, 1.6 | 1.6, 1.5, 1.1 | 425 ms | 18 |
| 0328d85 | A, 8 | 24.2, 19.5, 24.4 | 14.0 | 6.3, 5.0, 6.3 | 0.8, 0.7, 0.7 | 1.4, 2.8, 2.2 | 208 ms | 21 |
| 52241d7 | B, 8 | 21.4, 23.7, 32.0 | 11.8 | 6.6, 6.1, 7.3 | 1.0, 0.6, 0.6 | 2.6, 1.5, 2.9 | 239 ms | 21 |
| 52241d7, 10 Mbit/s | B, 8 | 22.8, 23.9, 22.2 | 13.1 | 5.0, 5.2, 6.4 | 1.0, 0.6, 0.5 | 1.2, 0.8, 1.3 | 234 ms | 19 |
| fb2371b | C, 24 | 12.6, 10.2, 10.2 | 10.1 | 5.1, 4.1, 4.4 | 1.0, 0.5, 0.6 | 1.2, 1.0, 1.0 | 198 ms | 19 |
| 52241d7 | C, 24 | 13.2, 11.3, 12.0 | 10.2 | 5.7, 4.0, 4.4 | 1.0, 0.6, 0.8 | 1.1, 1.5, 1.1 | 208 ms | 24 |

The run of fb2371b verified 16 offices, and the others 55 or more.

- **The stage times found a regression that the total hid.** c8ba460 was faster overall, but its first message was later: the relay
  sorted the moved list once for each office.
- **The tail decides.** The median gainer is durable after 10 to 12 s on eight machines, and after 6.5 to 6.8 s on 24, about half
  of the reassignment time or less.
- **The worst uninvolved office was unexplained.** In the run of 0328d85, the delivery logs have seven gaps above 1.5 s near a large
  delivery, all on one machine. In each, the delivery itself took at most 0.1 s, so the time passed before its first message.
  A reconnection is a candidate, but the offices' logs had no warning. The next section has the cause.
- **A hundred offices returning at once** took 140 s at 8016c48, with six office machines and two relays, and 53 s at 0328d85, with
  eight and three.
- **Verification** of a slice of 13 million rows did not end in reasonable time, because PostgreSQL scanned a whole index to find
  tuple ids. The oracle now sends batches of 100,000 with a low page cost: 0.03 s against 1.1 s for one such join.

## The worst uninvolved office

The guesses were CPU scheduling, page faults and checkpoints at the offices. So every machine sampled its CPU, memory and disk
counters, and the retransmission counts in `/proc/net/tcp`, four times a second during three moves.

All three guesses were wrong. Each gap began in the first 3 s of a move, while the relays sent its 2 GB. In those seconds the
connections from one relay to the same machines were in retransmission timeouts, and the five delayed offices whose logs were
read all used that relay. Linux lets a send buffer grow to 4 MiB, so 67 transfers overflowed a queue on the path. A live delivery is
one packet, whose loss only a timeout repairs. Five offices found the relay silent and left it, which is logged, but not as a warning.

`SO_SNDBUF` is now 192 KiB, which Linux doubles. One run each, in this order, on the same twelve machines:

| | 2a448a6 | "Bound the bytes in flight on each office connection" |
|---|---|---|
| Samples of a relay's connection in a timeout | 108 | 2 |
| Gaps above 1.5 s at uninvolved offices | 11 | 0 |
| Offices that left a silent relay | 5 | 0 |
| Worst uninvolved office's p99 | 1.0, 2.2, 1.5 s | 0.9, 1.1, 1.1 s |
| Move | 26.1, 22.3, 31.5 s | 30.4, 21.5, 25.3 s |
| First load of all offices | 191 s | 197 s |

The cost is a ceiling for one connection, by calculation about 75 Mbit/s at a round trip of 40 ms. That is 450,000 rows/s, more
than an office applies. A rate limit for the whole relay was not built, because it would need the network's capacity as a setting.

The second run's p99 at peak was 361 ms against 200. The host took 33% of one office machine's CPU time in that interval, and 115 of
the 117 gaps above 0.6 s were there.

[full-data.md](full-data.md) has a second cause, in the relay's own queue.

**The slowest machine decides a move.** The eight machines finished after 11 to 31 s. Each has 16 to 34 gainers, which commit in groups of
eight, every 3 to 6 s depending on the processor. The slowest machine was 2 to 6% idle, so a better order of the same work cannot gain more.

## The final runs

| Commit | Machines | Move, s | Floor | Last loser | Worst uninvolved p99 | Peak p99 |
|---|---|---|---|---|---|---|
| 75cb22c, after eight schema changes | D, 8 | 23.1, 22.4, 24.0 | | 6.6, 6.3, 7.5 | 1.4, 1.2, 1.0 | 232 ms |
| 42201e5 | E, 8 | 19.2, 18.9, 19.8 | 10.9 | 5.9, 4.5, 6.3 | 1.1, 1.5, 1.1 | 226 ms |
| 42201e5, 10 Mbit/s | E, 8 | 22.1, 23.2, 23.0 | 10.9 | 3.8, 3.4, 5.4 | 1.0, 0.8, 0.7 | 238 ms |
| 851bf39 | F, 24 | 11.2, 10.8, 11.8 | 8.8 | 4.5, 3.8, 4.1 | 1.0, 0.9, 1.3 | 232 ms |

Nothing since 52241d7 made a gainer cheaper ([gainer-profile.md](gainer-profile.md)). The floors fell with the moves, so the shorter
times are those of faster machines.

The relay's [new memory options](relay-memory.md#the-heap-grew-with-the-machine) were suspected of raising the lag at peak. One run
with the former options on machines E gave a p99 of 213 ms against 226, the same median, and 2,450 MiB for a relay against 1,790.
That is too little to explain the 262 to 423 ms of [full-data.md](full-data.md), whose offices also got 4 KiB pages on a shared disk.
