# A chain of 20,000 offices

## The question

Edges have only run in one process, with 58 million rows, and in tests with three of them. The profile `chain` has 400 million rows, 20 edges and 20,000 offices, of
which 4,000 are processes that also send writes. It needs about 400 GB of memory for those processes alone, so no single machine can show:

1. What breaks first while 20 edges copy their regions through an uplink of 1 Gbit/s, and 20,000 offices connect to them.
2. Which stage of a move is the longest: the closure, a relay's feeds, an edge, or 65 merges on the four cores of an office machine.
3. The lag at peak load, with half of the changes coming from offices.

## The first run

Commit 6850825c ran `chain --seed 2701` on 74 machines, with 1 Gbit/s and 40 ms between the relays and the edges. **It has no result: its first move never ended.**

| Step | Measured |
|---|---|
| A relay's first start, with 20,000 offices | 357 s, and 5.5 GB of memory |
| 20 edges copy 92 million rows each | 1.78 GB each, and 320 s, which the uplink needs for those bytes. An edge then had 2.0 GB of memory and 2.7 GB on disk. |
| 4,000 first loads, and 16,000 further connections | about 220 s |

What broke, in order:

1. **Every office of a region waited at one edge.** They all connected to the edge that was ready first, and an office with an open comparison did not return to its
   preferred edge. The other edge was 90% idle. An office that has received nothing of its first load now returns.
2. **Relays fell behind at peak load.** A new order line changes the union of a popular product, which has thousands of parts at 20,000 offices. Comparing the old and
   the new union took three quarters of the capture thread.
3. **Edges changed their relay every 4 to 10 s.** A relay that applies a move is not current, so its edges left it together. Each then needed a catch-up across the move,
   which made the next relay late too, and lost that work with the next change.
4. **That catch-up handled each key once for each office**, 300 million times for an edge. It did not end in 100 s without any load. Its temporary files took 5 to 10 GB, filled
   a relay's disk, and made that relay rebuild its store.

The run also showed an error in the profile. Its estimate of a slice counted prices, products and customers. Kinds, brands, suppliers and reference tables are a small part of a large slice,
but most of a store's, so the smallest office had 595,000 rows in place of 200,000 to 400,000. With five moves, two thirds of the processes also held a moved list. The estimate now counts
those tables, and the profile has three moves. A gainer then lacks nearly all of the list's products, and gains over a million rows.

Even while no delivery arrived, 80 offices and the harness kept 1.6 of a machine's 4 cores busy. Three fifths of a quiet office's samples were its outbox, which polled every 10 ms for ten seconds after
each write. With 50 ms between polls, 12 offices that each wrote 1.5 rows a second fell from 81 to 37 wake-ups and from 37 to 24 ms of CPU a second. That is one run each, on shared cores.

## The second run

Does a move now end, and which stage is the longest? Commit d9d7739d had the [fixes at the edge](edge-feed.md) and [in the closure](list-move-closure.md), and the corrected profile.
Relays kept up with peak load, and no edge was seen to change its relay needlessly. **The run has no result either: it was stopped seven minutes after its second move, and compared no office.**
The times below come from the offices' delivery logs, and count from the first message at any office, which came a few seconds after the commit.

| Seconds until half, 90% and all of the 3,230 offices had | The first message | The last chunk | Committed | The same for the machines |
|---|---|---|---|---|
| Move 1 | 3.2, 5.0, 6.9 | 19, 61, 113 | 46, 90, **178** | 87, 153, 178 |
| Its inverse | 2.2, 3.6, 4.4 | 5, 10, 27 | 24, 54, **154** | 52, 89, 154 |
| Move 2 | 3.0, 5.2, 7.7 | 12, 27, 52 | 40, 98, **146** | 72, 137, 146 |

A gainer receives 17.6 MB and 1.1 million rows. An edge holds 44 million rows: 0.85 GB to copy, and after the moves 27 bytes a row in the store's memory and 64 on disk.

**The office machines are the limit.** One merge takes 1.1 s on an idle machine, so 65 need 16 to 18 s on four cores. The sampled machines had no idle time and spent 33–45% in the kernel, but merges got only
1.6 of the 4 cores:

| Cores | Went to | Change |
|---|---|---|
| 0.7 | The harness, whose 80 tills and 320 checksum-only clients woke 10,000 times a second | They now sleep until they have work. |
| 0.4 | The virtual machine's own agents, network tunnel and page compaction | |
| The rest | The offices that were not merging. Of six profiled offices' samples, 28% were one routine audit, and 24% polled the outbox. | An audit now waits while large deliveries occupy the machine. |

Two machines did not recover. The move had made their offices' catalog tables large enough for [arrival order](arrival-order.md), and each conversion stopped an office's deliveries for up to 45 s on those cores.
Their files, about 13 GB, also no longer fitted a page cache of 6 GB. A periodic check now converts nothing within a minute of contention.

An office that waits for its turn reads no answers to its writes, so it sent them again after 30 s and logged a warning. [Its timeouts now pause](outbox.md#polling-and-timeouts).

## The third run

Does the run end with exact offices, and what did those changes gain? How long do offices need after an edge dies, and after all edges restart?

Commit 9833955f ran `chain --moves 2 --seconds 24`. **The moves took 154 and 126 s.** Fifteen offices were exact. Merging alone needs about 16 s on these machines, and the target is 12.

The run needed two interventions. Office writes had collapsed, so after the last scenario the rules were changed to forbid inserts, which let their backlog end as rejections. And the harness needed too long for
its lag figures, so those of the moves use one transaction in twenty. Because few office writes were applied, the changes of this run were little more than head office's 6,000 a second.

| Seconds from the commit until half, 90% and all had | The first message | The last chunk | Committed | The same for the machines | Other offices' p99 lag |
|---|---|---|---|---|---|
| Move 1 | 12.0, 14.4, 18.6 | 27, 49, 77 | 47, 84, **154** | 82, 116, 154 | 10.1 |
| Move 2 | 12.7, 14.2, 16.1 | 24, 42, 89 | 42, 71, **126** | 68, 106, 126 | 10.8 |

| Until 90% had committed | User | Kernel | Disk wait | Idle | Taken by the host | Traffic of one machine |
|---|---|---|---|---|---|---|
| Office machines | 42–43% | 33–35% | 0–1% | 16–20% | 5–6% | 1.0–1.2 GB read, 7.1–7.3 GB written, 1.0–1.1 GB received |
| Edges | 28–31% | 21–22% | 0% | 41–45% | 5% | 1.5–1.8 GB written, 64–74 MB received, 2.6–2.7 GB sent |
| The first relay | 17–22% | 7% | 0% | 56–58% | 13–20% | 91–140 MB sent |
| The source | 39–45% | 41–44% | 1–2% | 9–12% | 0–6% | 3.6–3.8 GB read |

- **Twelve seconds pass before the first message**, in the relay's closure, the feed and the edge, and every other office waits as long. Their shares were not measured.
- **The last machines** had 68 to 78 moving offices and no idle time, and spent 29–45% in the kernel. The fastest machines needed 26 and 33 s. That spread is unexplained.
  Of 1.9 million local writes, 954 failed, nearly all in the two moves.
- Lag at peak load had a median of 172 ms and a p99 of 699 ms. The worst office's p99 was 4.2 s.
- Every office was current 7.8 s after one edge was killed, and 25 s after all 20 were killed and started.
- The first load took 319 s from the relays' readiness, with the edges' copies.

**Office writes collapsed at the start of the load, and did not recover.** The source decided about 10 a second in place of 600. The writes' backends read 450 MB/s of `order_line` and probed `sales_order` 85,000 times a
second. That matches the SQL check of a reference to a product, which runs when the relay has no quick proof. It looks for any of the product's order lines in the office's slice, and a popular product has very many. A
backlog makes positions older and quick proofs rarer, so the state would sustain itself. No statement was traced, and the trigger is unknown: the second run had the same code for writes, and showed no such backlog.
[That check is now bounded](write-references.md).

## The fourth run

Do office writes now keep up at the profile's full rate, and what did the cheaper membership log, the edges' shared encoding and the offices' checkpoints gain?

Commit 194558f3 ran `chain --moves 2 --seconds 24`. **The moves took 255 and 236 s.** Fifteen offices were exact. The role `load` then ran out of its 5 GB of heap, so the figures come from the machines' reports, and count
from the creation of the move's horizon. Lag, the times of the edges' faults and the check of the number of orders were lost with it.

| Seconds until half, 90% and all had | The first message | The last chunk | Committed | The same for the machines |
|---|---|---|---|---|
| Move 1 | 12.4, 18.3, 40.3 | 31, 94, 176 | 48, 113, **255** | 79, 178, 255 |
| Move 2 | 13.4, 15.2, 19.1 | 27, 82, 234 | 42, 103, **236** | 68, 231, 236 |

The median office is as fast as before, with twice the load. The tail is longer.

- **The first 12 s:** an edge received the move's 1.17 million rows in 1.3 to 9 s, mostly 3 to 7, and committed them in 0.5 to 3.5 s, once 7.7. The other 2 to 12 s passed before its feed began.
- **The spread of the machines** follows their regions. Those that ended after 25 s had 19 to 31 moving offices, and most others about 75. A median machine was 44–48% in user mode, 27–37% in the kernel and 7–16% idle.
- **The last machines** either lost 32–45% of their CPU to their hosts, or waited for an edge. One edge lost 54–61%, and its region's last chunk came after 234 s in move 2. The edges of another slow region lost 8–31%, and had about
  10% of idle time. Offices do not leave a slow edge that still delivers. Region 9's slow transfers in move 1 were not examined.
- **Office writes no longer collapse, but they are slow.** The source decided 780 a second in one sample, where about 600 were offered, and all 517,346 were decided by the end. Their median wait was 12.5 s already at peak load,
  and their p99 280 to 540 s. The source had about a quarter of its CPU idle. The cause is open. Of those writes, 0.9% were rejected, mostly as `forbidden_reference`; nobody checked whether a move explains each.
- Of 1.9 million local writes, 1,488 failed, 680 of them on one machine.
