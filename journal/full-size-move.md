# The move at full size

## The question

Release 0.3.0 moves a list in 39 s on `full-fleet`, because each office rewrites whole tables under its write lock. One machine can show
what direct writes and arrival order save at one office. It cannot show three things, which need the 54 machines of `full-fleet`:

1. Whether a relay with 400 million rows fits a plain disk of 24 GiB, and how long three of them need to load 1,500 offices.
2. Which stage is the longest once up to 11 moving offices, each with a cold cache, share four cores and one disk.
3. What a move then costs the other offices.

## One machine first

`full-slices --offices 24 --gainers 15 --losers 3 --moves 2 --relays 1` ran alternately with both builds on an otherwise idle machine of 32 cores. The newer
build had direct writes, arrival order and the packed store. Each cell has the six moves of three runs, and each run compared six offices with SQL.

| | 0.3.0 | Newer |
|---|---|---|
| Reassignment, s | 9.3, 19.2; 17.1, 13.1; 5.2, 10.9 | 4.4, 5.8; 4.1, 6.3; 9.2, 5.0 |
| Read and written until 90% had committed, GB | 6.5–8.9 and 5.7–9.0 | 4.1–4.6 and 3.5 |
| Failed local writes | 158 of 401 | 4 of 370 |
| Other offices' p99 lag, s | 13.5–22.7 | 2.0–9.8 |

The one disk was the limit, and small syncs queued behind the merges. That led to the shared budget of bytes in flight, in [direct writes](direct-writes.md).

With only 8 offices, of which 6 move, the disk is not the limit, and commit 4ef7c88b is **slower** than 0.3.0. It has the budget, and 1 KiB pages. Three alternating runs of two moves:

| | 0.3.0 | 4ef7c88b |
|---|---|---|
| Reassignment, s | 3.2, 2.4; 3.2, 2.5; 2.8, 2.2 | 3.5, 2.6; 3.6, 3.1; 4.3, 2.5 |
| Last chunk, s | 1.2–1.4, then 0.6–0.7 | 1.5–1.8, then 0.7–0.8 |
| Written, GB | 1.9 | 1.1 |
| Longest wait of a local write, s | 1.6–1.9 | 0.01 |
| Offices' cores at peak load | 0.5–0.6 | 0.3–0.4 |

The relay's first move is later by about 0.3 s, and a cold merge takes about 2 s in both builds. What the budget costs alone was not measured.

## The fleet

`full-fleet --seed 2701` ran on commit 3e2f33ca, before that budget, with 128 KiB of read-ahead. The relays had plain disks. The source's tables were on a
compressed device in memory. Two to four offices of each machine, which took part in no move, were on a loop device to save space. Ten offices were
compared with SQL, and were exact. **The median move took 12.9 s**, against 39 s for 0.3.0 on other machines of the same size.

The limit is about 2.5 s: plain TCP moved the 1.8 GB in 2.0 s, planning needs 0.2 s, and the last gainer's 50 MB of new data 0.3 s.

| Seconds until half, 90% and all of the offices had | The first message | The last chunk | Committed |
|---|---|---|---|
| Move 1 | 1.9, 2.3, 2.4 | 4.4, 5.9, 6.5 | 7.4, 9.5, **13.6** |
| Move 2 | 1.3, 3.1, 3.2 | 3.5, 5.3, 6.2 | 6.4, 8.6, **12.2** |
| Move 3 | 2.7, 3.2, 3.5 | 6.7, 12.7, 14.9 | 9.6, 14.5, **20.4** |
| Move 4 | 1.6, 4.1, 4.5 | 5.1, 6.8, 7.4 | 7.8, 10.0, **15.8** |
| Move 5 | 1.5, 1.7, 1.8 | 3.2, 4.3, 4.6 | 5.6, 7.5, **11.8** |
| Move 6 | 1.5, 1.8, 2.3 | 3.5, 4.2, 4.8 | 5.7, 7.7, **9.6** |

Half, 90% and all of the machines had committed after 6.3–13.1, 7.9–17.0 and 9.6–20.4 s.

| Until 90% had committed | User | Kernel | Disk wait | Idle | Taken by the host | Traffic of one machine |
|---|---|---|---|---|---|---|
| Office machines | 17–27% | 16–23% | 8–9% | 40–52% | 3–7% | 0.4–0.6 GB read, 1.0–1.1 GB written, 38–40 MB received |
| The first relay | 17–47% | 6–12% | 0–1% | 16–51% | 1–52% | 0.6 GB sent; nothing in move 4 |
| The source | 34–38% | 32–35% | 3–18% | 7–26% | 0–13% | 1.0–2.1 GB written |

- **The data arrives too late for 5 s.** Offices idle for the first half of a move. The first message takes 1.3 to 2.7 s where planning needs 0.2, and the
  transfer 2 s or more after it. A merge starts only after its last chunk, and then takes 2 to 3 s.
- **The last machine** had 8 to 11 moving offices and wrote 1.7 to 1.9 GB in three moves. In the others it lost 35–51% of its CPU to its host. In move 3, a
  relay lost 52%, and its offices received their data late.
- **Lag at peak load** had a median of 0.4 s and a p99 of 6.4 s, against 0.5–0.7 s in 0.3.0. The tail was mostly one machine, whose live commits took
  1.7 s and whose last first load took five times the usual. But all machines also had gaps of 1 s between deliveries, and offices left relays that were not ready.
  In a later run the source had 3% of its CPU idle at the start of the load, and the relays' journal reads took over 0.1 s, mostly waiting for `BufferContent`. The cause is open.
- **Other offices' p99 lag** during a move was 1.7–3.8 s, and the worst office's 2.1–10.0 s. Of 253,917 local writes, 13 failed.
- **A relay** took 13.6 GB of disk and 5.9 GB of anonymous memory under load: 35 and 15 bytes a row. It was ready 340–360 s after its first start, and 7–13 s after a restart.
- **The first load** of 1,500 offices took 660 s, with the relays sending 80 MB/s each. Of one relay's samples, 42% tested the products' office sets, 26% encoded, 12% encrypted and 9% sorted.
  The inverted index of office sets and AES came from that profile, and have not loaded a fleet yet.

## A second run, with audits

The same nodes restarted with the budget, the read-ahead by b-tree and AES. Each office file had first been changed from outside, because the newer build needed one more state table.
The median move took 20.4 s (16.0–24.7), lag at peak had a p99 of 4.2 s, none of 314,857 local writes failed, and ten offices were exact.

This does not compare the two builds. The offices used 118 cores at peak in place of 38, and the last machines had no idle time. A changed file makes its office request
an audit, and the budget starts 1.6 of them a second in this fleet, so the excess would be 50 CPU-seconds for each. No profile confirmed that. The run found three things:

1. An office whose file changed while it was stopped checks every page before its first delivery. That ran with the read-ahead of live deliveries, which is none, and took one
   machine more than nine minutes. It now runs with read-ahead.
2. After a restart, each catch-up scanned the horizons of all rows on one thread, for 0.3 s an office. It now skips unchanged sections. Neither fix has run on a fleet.
3. Audits do not yield to their neighbours' deliveries.

Comparing ten offices with SQL took 4.0 and 4.7 minutes, although each comparison now uses four connections. The source was saturated.

## The relays and the source alone

Why does the first message take 1.3 to 2.7 s, and what saturates the source at peak load? Both need 400 million rows and the real machine sizes, but no office files.
So the source and three relays serve 1,500 checksum-only clients on six machines, while the source and a relay are profiled.

Commit bfc15040 ran `peak,reassignment,peak`. The source also logged slow statements, and was profiled during the first peak and the first two moves.

| | Result |
|---|---|
| The first move; the other five | 8.6 s; 4.5–6.3 s, without any work at an office |
| First message at the median gainer | 1.1–1.7 s |
| Lag, median and p99: at the first peak; at the last | 810 and 2,517 ms; 116 and 224 ms |

- **A relay is short of CPU for the whole move**, with about 24 CPU-s. The closure and the change set take 7 of them, and 1.1 s before the first byte. Of that, 45% is cache
  misses while each product's union is computed again from all of its prices' sets. Encoding each gainer's own products takes 7, the links 4 and planning 1.6.
- **The two slowest moves had needless failovers.** 514 and 146 offices left a relay that was not ready, and were planned again elsewhere.
- **The workload saturates the source, not the relays**, which cost it 0.45 of 8 cores. The run queue was 50 to 100 while the cache was cold. The disk leaves room for only 2 GB of WAL, so a
  checkpoint starts every 15 to 30 s. A journal read spent 65% of its samples waiting for pages that descheduled writers had locked, and took up to 0.5 s. The settings stay, since 0.3.0 had the same.

## The fleet again

The closure, the transfers' order, the merge and the first load have changed since. Only `full-fleet` can show which stage is now the longest, whether the first load
reaches 300 s, whether the lag at peak load is back below that of 0.3.0, what a move takes behind an uplink of 1 Gbit/s, and whether the source decides 12,000 row writes a second.

Commit f257eab8 ran `full-fleet --seed 2701`, as before. Ten offices were exact, and no node logged a warning. **The median move took 7.1 s.** The limit is still about 2.5 s.

| Seconds until half, 90% and all of the offices had | The first message | The last chunk | Committed | Other offices' p99 lag |
|---|---|---|---|---|
| Move 1 | 1.9, 2.1, 2.3 | 3.5, 4.5, 4.7 | 5.3, 6.8, **8.3** | 1.9 |
| Move 2 | 0.8, 0.9, 1.0 | 1.8, 2.2, 2.5 | 3.5, 5.1, **6.3** | 0.9 |
| Move 3 | 1.0, 1.1, 1.2 | 2.1, 3.6, 3.8 | 3.8, 4.8, **5.5** | 1.1 |
| Move 4 | 1.0, 1.3, 1.4 | 2.1, 3.0, 3.2 | 3.9, 5.2, **7.2** | 1.2 |
| Move 5 | 0.9, 1.0, 1.2 | 2.0, 2.3, 2.5 | 3.7, 5.3, **7.1** | 1.0 |
| Move 6 | 0.8, 1.1, 1.1 | 1.6, 2.6, 2.8 | 3.5, 5.2, **7.2** | 0.9 |

Half, 90% and all of the machines had committed after 3.6–5.6, 4.7–6.3 and 5.5–8.3 s.

| Until 90% had committed | User | Kernel | Disk wait | Idle | Taken by the host | Traffic of one machine |
|---|---|---|---|---|---|---|
| Office machines | 25–31% | 15–18% | 4–5% | 45–53% | 2–3% | 0.9–1.0 GB read, 0.9–1.0 GB written, 37–38 MB received |
| The first relay | 31–39% | 11–14% | 0% | 22–54% | 3–30% | 0.6 GB sent |
| The source | 31–36% | 33–36% | 2–3% | 15–29% | 0–15% | 0.6–1.1 GB written |

- **The tail is now the offices' CPU.** In four moves the last machine had 10 to 12 moving offices, and needed 3.9–4.7 s after its last chunk. It was idle only before the data arrived, and
  waited for its disk 1–2% of the time. In move 6 a machine with two offices lost 46% of its CPU to its host. In move 3 a relay lost 30%, and the last chunk came late.
- For 5 s, such a machine must start merging at the first chunk, and spend about 1 CPU-s on each office where it now spends 1.7 to 2, with its live deliveries.
- **The first second** is the relay's closure. Every live change waits behind it, which sets the other offices' p99.
- **Lag at peak load** had a p99 of 491 ms, and 236 ms just after a restart of every node. The worst office's p99 was 2.0 and 5.6 s; that cause is open.
- **The first load** took 327 s. No local write of 207,512 failed, and the longest waited 2.1 s. An office's resident memory reached 110 MiB.

A second run on the same nodes compared six offices, and had no warning, failover or failed local write.

| | Result |
|---|---|
| Offices write 11,918 rows a second, and head office none | Applied after a median of 82 ms, with a p99 of 245 ms and none rejected. The source used 2.6 cores, and had exactly the orders that offices saw applied. |
| Moves behind 1 Gbit/s with a round trip of 40 ms, where the bytes need 16 s | 20.2, 20.4, 19.7, 20.0, **35.8** and 21.8 s. Other offices' p99 lag was 0.7–1.5 s. |

In the slow move, 90% of the offices had their last chunk after 16.2 s as usual, and the rest after up to 34 s. The cause is open; the uplink window is the first suspect.

## Why the journal reads were slow

A later profile at full size found the source saturated by the workload itself, with a run queue of 50 to 100, while all relays cost it 0.45 cores. Sampled journal reads had run
for a median of 239 ms, two thirds of them waiting for `BufferContent`. But the writers' own statements had run for 149 ms, and about 110 of them were waiting too. A read that touched no more
pages than one writer would thus gain a third, so reading several batches in one pass was not built. Once the source was warm, the p99 lag of checksum-only clients was 224 ms.

## After the cheaper closure and merge

The closure, the relay's warm-up, the uplink window, the merge's I/O, the prefetch of live deliveries and the capture triggers have changed. Which stage is now the longest, is the worst
office's lag at peak load below a second, and does every move behind 1 Gbit/s now take about 20 s?

Commit 9833955f ran `full-fleet --seed 2701`. Ten offices were exact, and no node logged a warning. **The median move took 8.2 s, against 7.1 s before** on other machines. The limit is still about 2.5 s.

| Seconds until half, 90% and all of the offices had | The first message | The last chunk | Committed | The second last machine | Other offices' p99 lag |
|---|---|---|---|---|---|
| Move 1 | 1.0, 1.1, 1.2 | 2.5, 3.4, 4.0 | 4.0, 5.2, **9.0** | 6.4 | 1.1 |
| Move 2 | 0.9, 1.1, 1.2 | 2.3, 3.0, 3.3 | 3.5, 4.4, **8.4** | 5.2 | 0.9 |
| Move 3 | 0.8, 0.9, 0.9 | 2.1, 2.5, 2.8 | 3.4, 4.5, **7.5** | 6.0 | 0.9 |
| Move 4 | 0.8, 1.0, 1.0 | 2.0, 3.1, 3.5 | 3.5, 4.6, **9.9** | 5.7 | 0.8 |
| Move 5 | 0.7, 0.9, 1.0 | 1.9, 2.7, 3.1 | 3.2, 4.3, **8.1** | 6.0 | 0.9 |
| Move 6 | 0.8, 0.9, 1.0 | 2.0, 2.7, 3.1 | 3.4, 4.3, **5.3** | 5.2 | 0.9 |

Half, 90% and all of the machines had committed after 3.4–4.2, 4.4–5.4 and 5.3–9.9 s.

| Until 90% had committed | User | Kernel | Disk wait | Idle | Taken by the host | Traffic of one machine |
|---|---|---|---|---|---|---|
| Office machines | 25–28% | 17–19% | 4–5% | 45–48% | 2–4% | 0.7 GB read, 0.9–1.0 GB written, 37 MB received |
| The first relay | 33–45% | 10–14% | 0% | 33–54% | 1–20% | 0.5–0.6 GB sent |
| The source | 28–31% | 30–33% | 3–4% | 20–28% | 9–17% | 0.5–0.8 GB written |

- **One slow machine was last in five moves.** Its host took 26–38% of its CPU, and it was over 85% busy or descheduled with only 1 to 6 moving offices. An office's work cannot move elsewhere.
- Machines with 11 or 12 moving offices, which were the tail before, now ended 2.0–2.3 s after their last chunk, against 3.9–4.7. Some with 7 to 9 needed 3.0–3.8 s. The 90% mark fell from 4.8–6.8 s to 4.3–5.2 s.
- **The transfer is now as long as the merge.** The last chunk comes 1.8–2.8 s after the first messages, and plain TCP needs 2.0 s for these bytes. For 5 s, a move must send fewer bytes, or merge while they arrive.
- The warm-up brought the first move's first message from 1.9 to 1.0 s. Later moves gained about 0.1 s, so the closure still sets the other offices' p99. The worst of them had a p99 of 1.1–1.9 s.
- **Lag at peak load** had a p99 of 237 ms, and the worst office's was 1.1 s, against 2.0–5.6 s before the prefetch of mid-sized deliveries.
- No local write of 212,688 failed, and the longest waited 1.3 s.
- **The first load** took about 340 s from the start of the office machines' processes, against 327 s.

Behind 1 Gbit/s, that commit needed 31.2 s. Without its [change of the uplink window](uplink-pacing.md) it needed 21.9 s (19.3–37.0), so that change is reverted.

## With merges during the transfer

Offices now merge complete tables while later chunks arrive, a gain is 12% smaller, and the uplink window and the resumption of transfers have changed. Does the move reach 5 s, does the tail behind
1 Gbit/s remain, and how long does a move take whose uplink fails?

**These runs answer none of that, because about a sixth of the office machines had slow disks.** Commit 194558f3 ran `full-fleet --seed 2701` three times on one set of machines. Each run was ended early for lack of
time, so the harness compared no office, and by its rules there is no result. The times come from the offices' delivery logs.

1. One relay's host took 47–61% of its CPU. The first load took 690 s, with the other relays idle at the end, and that machine was replaced. Two moves then each needed minutes on a few office machines. Their disks
   served 450 to 900 single reads a second, where the median was 12,000. Those three machines were replaced.
2. One move took 74 s on a machine whose reads had a mean latency of 28 ms, and at most 21 s on the others. It was replaced.
3. No machine was replaced during the last run:

| Seconds until half, 90% and all of the offices had | The first message | The last chunk | Committed | Mean read latency of the last machine |
|---|---|---|---|---|
| Move 1 | 1.5, 1.9, 4.4 | 3.3, 4.3, 4.8 | 6.6, 10.2, **52** | 18 ms |
| Move 2 | 1.1, 1.3, 33 | 2.7, 3.7, 34 | 5.2, 10.0, **62** | 23 ms |
| Move 3 | 0.8, 1.0, 1.2 | 2.3, 3.4, 4.5 | 5.0, 12.3, **32** | 12 ms |
| Move 4 | 0.9, 2.1, 6.6 | 2.6, 5.0, 6.8 | 5.4, 9.0, **27** | 29 ms |
| Move 5, whose start may be 3 s late | 4.3, 4.6, 22 | 5.7, 6.8, 23 | 7.7, 11.4, **69** | 29 ms |
| Move 6, behind 1 Gbit/s | 3.3, 3.8, 12 | 9.6, 15.4, 16.5 | 11.1, 17.4, **66** | 29 ms |

Thirty of the 50 machines had a mean read latency of at most 1 ms, and eight had 12 to 30 ms. The trouble began when the harness evicted the files, before the move. One sampled machine then read 70 MB/s, waited for its disk
46–70% of the time, and needed up to 91 s for a commit. Some deliveries found the database locked by a local writer. The shares of CPU and disk for all machines were lost with the harness's result.

**Is it the new merge or the checkpoints?** The same machines then ran the offices of cc2f56ca, which precedes those changes, with the same relays. Three moves took 21 s, 37 s and over 35 s. Half of the offices had committed
after 6.0–7.3 s, and 90% after 8.5–9.9 s. So the machines explain most of the loss against 8.2 s. The older offices' tails were shorter, and the runs did not alternate, so a regression on slow disks is not excluded.

Behind 1 Gbit/s, the last chunk arrived after 16.5 s, where the bytes need 12 to 13. That is one move, so it does not show that the tail is gone. The uplink did not fail in these runs.

`verify` of three offices at once had not ended after 5.5 minutes, when the machines were released.

What stands in the way of 5 s is thus unchanged: 0.9 s of closure, 2 s of transfer, and the slowest of 50 machines, which must read about 150 MB of evicted pages for each moving office.

## One machine, beside earlier versions

`full-slices --offices 8 --gainers 5 --losers 1 --moves 1 --seconds 12 --relays 1` alternated two builds on an idle machine with 32 cores. Four offices were exact in each run.

| Old commit | Seconds | New commit | Seconds | Ratio of medians |
|---|---|---|---|---|
| 19bce54 | 15.9, 18.2, 14.8 | e546f431 | 1.87, 1.95, 1.68 | 8.5 |
| e9e46175 | 3.31, 3.31, 3.25 | 6acb2acb | 2.06, 1.76, 1.76 | 1.9 |

Against e9e46175, 0.9 s of the gain is the first message, and 0.4 to 0.8 s the offices. Six moving offices do not load this machine's disk, which is where most of the fleet's gain is.
