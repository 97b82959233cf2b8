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
