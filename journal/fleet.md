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
