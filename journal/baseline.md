# Baseline

Commit `19bce54`, tagged `baseline`, is the first whose own harness completes `single-host` and verifies. Later speed is measured against it.

Command: `tools/benchmark single-host --moves 1`. Machine: a virtual machine with 32 AMD EPYC cores, 126 GiB and one disk that the source, three relays and 300 offices share; PostgreSQL 15.14, Java 25. **This is one run**, so there is no range. 57 offices of 273,000 to 984,000 rows were compared with SQL, and all were exact.

| Figure | Value |
|---|---|
| Reassignment time | **82.9 s** |
| Office floor | 27.9 s, so the ratio is 3.0 |
| Row writes, chunk bytes | 129 million, 2.3 GB; 207,000 to 255,000 new products per gainer |
| Commit to horizon | 0.03 s |
| Gainers: first message (min, median, max) | 0.9, 20.9, 53.0 s |
| Gainers: first message to commit | 8.8, 24.0, 62.0 s |
| Losers: durable | 4.1, 9.1, 77.2 s |
| Load during the move | 9,501 of 12,000 changes/s |
| Uninvolved offices during the move | p99 38.6 s; worst office's p99 51.4 s |
| Lag at peak (12,045 changes/s achieved) | p50 101 ms, p99 516 ms; worst office's p99 2.3 s |
| At peak | 2,624 deliveries/s; 8.5 office row writes per change; offices 9.2 cores, each relay 0.6, source 2.3 |
| Office writes (`write_bytes` in `/proc`) | 543 MiB/s at peak, 563 MiB/s during the move |
| Highest resident size | office 86 MiB; relay 6.6 GiB at peak and 21 GiB after the move |
| Set-up | generate 27 s, `init` 2.4 s, three relay builds at once 21 s, first load of all offices 68 s |

## What the run shows

- **Offices change relays under stress.** The logs have 792 moves away from a relay that reported itself not ready, and 257 moves back. The median gainer's delivery began 21 s after the commit, although the first began after 0.9 s.
- **Small deliveries write a great deal.** At peak, a delivery of about 39 rows dirties about 210 KiB. The write rate is the same at peak and during the move, which suggests that the disk is the limit in both. The disk's own rate was not measured.
- **The floor is high on this machine.** It kept 25 cores busy, which is 3 core-seconds per office.

## Other attempts

| Commit | Difference | Result |
|---|---|---|
| `3acf283` | 48 load clients instead of 200; the harness was patched because that commit has no readiness endpoint | Verified. 48.8 s, floor 30.0 s, peak p99 5.9 s. The source's commits were so slow that the clients achieved only 8,590 changes/s at peak and 3,206 during the move, so this is an easier workload and not a result. |
| `19bce54` | three moves | Did not finish within the machine's 15-minute limit. |

## `d00adc4` against the baseline

`tools/benchmark single-host --moves 1 --scenarios reassignment --no-floor`, each commit with its own harness, alternately on one machine of the size above. **`d00adc4` has only two runs**, because the time allowed for the comparison ended before its third. Each run verified 55 to 60 offices, and all were exact. Values are in run order.

| | Baseline | `d00adc4` |
|---|---|---|
| Reassignment time | 68.6, 42.1, 65.1 s | 41.7, 42.2 s |
| Last losing office | 46.5, 38.2, 33.7 s | 9.8, 11.0 s |
| Uninvolved offices' p99 | 57.0, 38.1, 57.8 s | 6.4, 5.0 s |
| Median gainer's first message | 2.0, 1.2, 1.1 s | 1.4, 2.0 s |
| Changes/s achieved during the move, of 12,000 | 8,423, 6,730, 6,443 | 4,944, 8,142 |
| Offices' CPU during the move, core-seconds | 1,430, 990, 1,260 | 960, 870 |
| Offices' writes during the move | 48, 49, 47 GiB | 29, 29 GiB |
| Their rate | 722, 1,182, 746 MiB/s | 711, 700 MiB/s |
| Highest resident size of a relay | 9.7, 8.2, 9.1 GiB | 7.2, 6.8 GiB |
| Warnings in the logs | 74, 0, 64 | 2, 31 |

The median is 35% lower, but the baseline's best run equals it, so these runs alone do not establish a gain in the main number. Nor is it better than the 38.9 to 42.9 s that `8016c48` records, from another machine of this size. The gains for losing and uninvolved offices lie well outside the baseline's range.

The shared disk seems to be the limit: four runs wrote at 700 to 750 MiB/s, and the baseline's fast run at 1,182. `d00adc4` writes 40% less. The warnings that were read, the first two of each run, were read timeouts while an office connected to a relay.

## The final commit against the baseline

**The comparison at full size failed.** A run of each commit exceeded a timeout of 700 s, and the other four ended with exceptions whose
messages were not kept. The first killed run may have left the disk full.

The comparison was then made with 60 offices, 40 gainers and 8 losers; [performance.md](../docs/performance.md#moving-a-price-list)
has the command. The product is that of 851bf39. Every run verified 9 to 15 offices, and all were exact.

| | Baseline | Final |
|---|---|---|
| One machine with 32 cores, alternately: reassignment time | 12.5, 9.4, 9.4 s | 9.4, 8.9, 7.8 s |
| Median gainer's first message | 0.65, 0.40, 0.45 s | 1.69, 1.33, 1.00 s |
| Last losing office | 6.3, 5.3, 5.6 s | 5.5, 4.1, 3.9 s |
| Uninvolved offices' p99 | 7.1, 2.7, 3.9 s | 1.5, 0.7, 0.8 s |
| One pair on each of three overloaded 8-core machines: reassignment time | 63.7, 89.6, 100.3 s | 51.0, 93.6, 87.4 s |
| Median gainer's first message | 1.5, 9.6, 6.6 s | 1.8, 7.4, 6.2 s |
| Last losing office | 27.9, 24.3, 67.4 s | 10.4, 19.4, 21.3 s |
| Uninvolved offices' p99 | 39.5, 18.0, 74.4 s | 4.3, 11.7, 17.7 s |

The gain is in the losing and uninvolved offices. None is established for the main number. The later first message on 32 cores was
not profiled; on the fleets it comes after 0.6 to 1.0 s.
