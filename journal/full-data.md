# 400 million rows on one machine

The largest machine has 32 AMD EPYC cores, 126 GiB and 80 GB of free disk. The estimate for `full-data` was 104 GB.

## Fitting the run

| Problem | Measured | Decision |
|---|---|---|
| Space | Source tables 30 GiB, indexes 16, WAL 4; relay 36; 0.5 for each office process | The source's tables are on tmpfs. The rest is on disk, of which 10 GB stay free with 20 office processes. |
| Generation | 317 and 356 s. The end is foreign key validation on one to three cores. | `--source-dir` reuses the source. Each run adds about 300,000 rows to it. |
| First load | 1,500 offices took 69 s at 40 million rows. At 400 million they hold 8 billion rows, which extrapolates to ten minutes. | 64 offices get a first load. The other clients start at the current position, and are not verified. |
| Verification | 270 to 295 s for 50 offices of 5.3 to 5.9 million rows, half of a run | Unchanged. The harness ran with `-Xmx30g` in its `tool.options`, because verification had added 40 GiB to the machine's anonymous memory in the first run. |

Omitting first loads changed little in one pair of runs at 40 million rows: p99 lag 183 ms and a move of 7.5 s without them (`8016c48`, 12 processes on tmpfs), 182 ms and 8.0 s with them (`b2a4d1d`, 20 processes on disk). It does hide their memory: that relay had 17.1 GiB of anonymous memory instead of 11.6.

## Results

The command is in [docs/benchmarks.md](../docs/benchmarks.md#full-data). There is one relay, with 20 office processes and **1,480 checksum-only clients**. Five gainers and one loser are processes. Each run of `86409be` verified the 20 processes by value and 30 or 31 clients by key checksums, and all were exact.

`8016c48` ran the whole sequence once, on another machine of the same size, with 12 processes on tmpfs and 20 offices verified. Two more runs, beside those of `86409be`, had one office and no verification, and give only build, memory and restart figures.

| | `8016c48`, 400M | `86409be`, 400M, three runs | `86409be`, 40M, one run |
|---|---|---|---|
| Cold build | 166–198 s | 65.8–70.8 s | 12.0 s |
| Of that, copying | 78–110 s | 34–37 s | 4.4 s |
| Source rows/s; 96.5% of them are captured | 2.0–2.4M | 5.7–6.1M | 3.3M |
| Store, bytes per source row | 43.6–43.7 | 40.4–40.5 | 42.7 |
| Anonymous bytes per row: after the build | 62–69 | 51 | 124 |
| after the move | 77 | 72–73 | 318 |
| after a restart | 45–46 | 43–44 | 73 |
| Resident bytes per row, with mapped images: after the build | 104–111 | 94 | 166 |
| after the move | 120 | 115–116 | 360 |
| Restart after a shutdown | 5.6–6.3 s | 5.5–5.9 s | 4.1 s |
| Restart after a kill, at peak load | 16.2 s; 9.8 and 166 s with one office | 16.1–21.9 s | 11.2 s |
| First load of 64 offices | 56 s | 58–66 s | 10.4 s |
| Lag p99 at 12,000 changes/s | 184 ms | 181–184 ms | 183 ms |
| Worst office's p99 | 196 ms | 190–191 ms | 194 ms |
| Relay cores at peak | 1.9 | 1.8–2.0 | 2.0 |
| Move, 114 to 118 million row writes | 19.1 s | 24.7–26.1 s | 10.1 s |
| Median gainer's first message | 2.1 s | 4.4 s | 2.5 s |
| Slowest gainer, first message to commit | 17.4 s | 17.6–19.6 s | 7.8 s |
| Last loser | 15.2 s | 17.9–20.0 s | 5.9 s |
| Uninvolved offices' p99 | 1.26 s | 0.49, 0.86 and 7.1 s | 0.56 s |

Ten times the rows cost 5.5 times the build time, 9.4 times the store, 1.4 to 2.0 times the restart time and 2.4 to 2.6 times the move, and add no lag.

The build reads the source's tables from memory, and the page cache was not emptied before a restart. A restart after a reboot must read 15 GiB of pages from disk; that was not measured.

## Findings

- **The move of `86409be` includes a regression.** Between `bf3cac8` and `5c61323`, the relay sorted the moved list again for each office. At 40 million rows the median first message rose from 0.87 to 2.5 s. After the fix it fell from 3 to 0.5 s on the fleet. The 400 million row run was not repeated with the fix. The relay also had 9 to 10 GiB of heap in use after the move, instead of 2; whether the sort caused that is not known.
- **A large office applies a move slowly.** The same delivery takes a gainer with 5.5 million rows 2.3 to 2.6 times as long as one with 0.7 million, and a loser 11 to 14 s instead of 2 to 3 s, while cores are idle.
- **A kill before the first checkpoint costs a rebuild.** The 166 s restart copied the source again. The kill came about 40 s after the build, and the data directory had 28 of its 32 GiB shortly before, so the first checkpoint was evidently incomplete.
- **One move delayed uninvolved offices by up to 8 s.** The cause was not found. The delay equals the time until the last gainer's first message, which suggests that they waited for the planning threads.

## After the memory changes

`2a448a6` and `3c45070` ran alternately on one generated source, on a machine of the same size, with `--loaded-offices 32
--verified-offices 4`. Each used its own harness. Every run verified 10 to 13 offices, and all were exact. Between the commits lie the
changes of [relay-memory.md](relay-memory.md#the-heap-grew-with-the-machine), and unrelated ones to capture, transport and offices.
Cells with three values are in run order.

| | `2a448a6` | `3c45070` |
|---|---|---|
| Store, bytes per source row | 40.4–40.6 | 40.5–40.6 |
| Anonymous bytes per row: after the build | 51.4–52.0 | 41.8–42.0 |
| at most, at peak load | 47.1–52.8 | 43.1–43.3 |
| at most, during the move | 50.1–56.2 | 44.8–45.0 |
| after the move | 50.1–56.2 | 44.0–44.4 |
| after a restart | 42.7–43.6 | 42.5–42.7 |
| Resident bytes per row after the move, with mapped images | 93–99 | 87 |
| Heap in use after the move, MiB | 1,974, 1,679, 1,971 | 408, 798, 554 |
| Cold build, s | 78.6, 62.2, 61.0 | 64.7, 67.7, 59.3 |
| Restart after a shutdown, s | 6.0, 6.3, 6.6 | 6.3, 6.3, 6.1 |
| Restart after a kill, s | 13.5, 15.2, 17.8 | 13.2, 14.5, 10.3 |
| First load of 32 offices, s | 67.7, 41.3, 45.2 | 47.8, 59.3, 41.4 |
| Lag at peak load: median, ms | 99, 138, 99 | 105, 108, 139 |
| p99 | 184, 378, 184 | **262, 376, 423** |
| worst office's p99 | 193, 570, 248 | 355, 627, 717 |
| Relay cores at peak | 2.2, 1.9, 1.9 | 2.1, 2.1, 1.8 |
| Move, s | 22.1, 20.5, 18.3 | 19.3, 17.5, 16.1 |
| Last gainer's first message, s | 2.6, 2.5, 2.2 | 2.4, 2.7, 2.3 |
| Median gainer (checksum-only), durable, s | 7.7, 6.3, 6.1 | 6.7, 6.9, 6.6 |
| Slowest gainer, first message to commit, s | 20.3, 19.2, 17.1 | 18.0, 16.3, 14.6 |
| Last loser, s | 14.3, 11.5, 12.5 | 11.3, 10.9, 10.0 |
| Uninvolved offices: p99, s | 2.26, 0.65, 0.83 | 0.59, 0.70, 0.68 |
| worst office's p99 | 2.97, 2.34, 1.20 | 1.11, 1.05, 0.92 |

Anonymous memory was not sampled during the build.

**The move is limited by the large offices.** The median gainer, which only decodes, has its delivery after 7 s. A real one with
5.5 million rows needs 15 to 18 s to apply it; see [large-deliveries.md](large-deliveries.md#tables-much-larger-than-the-delivery).

**Uninvolved offices waited behind the move's plans.** A backlog above 4,096 entries went to the same first-in, first-out pool as the
240 plans. In two moves on 8 cores, the longest uninvolved lag was 14.6 and 6.2 s, and the last gainer's first message came after
14.8 and 5.8 s. That also fits the 7.1 s above. Deliveries above 65,536 rows now have their own pool. Its effect was not isolated:
on 8 saturated cores, one pair gave a worst p99 of 2.5 s without it and 2.0 s with it, and another, with 32 cores' threads, 9.5 and 14.5 s.

**One run at 40 million rows failed verification.** A checksum-only gainer's sums were low by the equivalent of about 6,000 prices
and 500 products. It had timed out and reconnected during the move, which no loaded client did in the eight other runs. A resumed
transfer drops the inserts of rows that have changed and sends them as updates, which an office upserts and this client ignores.
That explanation comes from the code and the log; the run was not repeated with a real office.

**The p99 at peak load exceeded 250 ms in all three new runs and in one old run. The cause was not found.** In the two runs with a
median of 138 and 139 ms, one of each commit, the relay was writing 35 MiB/s to the disk that holds the source's WAL, probably its
first checkpoint. That does not explain 262 and 376 ms. The JVM and malloc settings alone did not reproduce it. `851bf39` ran
alternately with the new and the old settings, at 2 million rows, 300 checksum-only clients and 6,000 changes/s, on 8 busy cores:

| p99, ms | First pair | Second | Third, with a load average above 50 |
|---|---|---|---|
| New settings | 182 | 183 | 251 |
| Old settings | 186 | 188 | 269 |

In the first two pairs a trim took at most 35 ms and a pause at most 52 ms. Nothing was isolated at 400 million rows or on 32 cores,
where four arenas are shared by more threads.
