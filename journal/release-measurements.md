# Measuring the release against 0a2237c

[performance.md](../docs/performance.md) has the figures. This entry has their commits, the regressions and the failed runs.

| Figures | Commit |
|---|---|
| Small setup, `peer`, `breadth`, `tables`, `relay-backlog` | 82791293 |
| Slow link, unchanged large value | 09149ec9, 40c1949e |
| 400 million rows | d1fb40c5 |
| One machine with 32 cores | 285ffd08 |
| Fleet; its spooled and undone moves | 905589a8 and later; d4de31c5 |
| Large fleet; large slices | 10d30b0f; baeea8a1, and 10d30b0f for the foreign key of `price` |
| Many lists, separate assignments | 1c219fff |

## Worse than 0a2237c, or than its level

None of these was profiled.

| | Now | 0a2237c |
|---|---|---|
| `peer`, PostgreSQL offices, six pairs: cores of the offices' server, higher in every pair | 3.0–3.4 | 2.2–2.8 |
| Their p99 lag, higher in every pair | 200–597 ms | 114–345 ms |
| Their sustainable rate, lower in four pairs and higher in one | 6,700–19,000 | 8,000–16,000 |
| SQLite offices' sustainable rate, lower in two pairs of three | 13,500–26,900 | 19,000 |
| Largest office process, whose level is 96 MiB | 105 MiB | 93 MiB |
| `relay-backlog`, whose level is 100,000 records/s | 72,000–80,000 | 107,000–141,000 on another machine, with 40 million rows |

The last row is no comparison. Its paired run failed, because the harness's checksum-only clients speak only the current protocol.

At 400 million rows, adding or dropping a column delayed deliveries by about 5 s, and renaming one by 0.9 s. With 150 million rows and
300 connected offices, the delays were below 2 s. The cause is unknown. After a rule for `price` was added and dropped, the relay kept 52 bytes
a row, above the level of 48, and 50 after a restart.

## One machine with 32 cores

| Old commit | Seconds | New commit | Seconds | Ratio of medians |
|---|---|---|---|---|
| 0a2237c | 17.0, 14.7, 14.5 | f0816a8d | 5.3, 5.4, 5.3 | 2.8 |
| 19bce54 | 26.9, 19.4, 15.3 | abe4af8c | 6.5, 5.6, 5.2 | 3.5 |
| 0a2237c | 32.6, 24.7, 23.0 | 285ffd08 | 10.3, 8.9, 9.1 | 2.7 |

In the last comparison, the virtual CPUs waited 270 to 970 s for their host in each run, against at most 18 s in the others.

## A run at 400 million rows that did not finish

A run of 82791293 had similar times for its schema changes. Its relay was then killed 20 s after the last rule change, and the run had not
ended seven minutes later. The relay had logged a preparation after its restart, so its checkpoint had an earlier definition.

Three kills at 20 million rows did not reproduce that. With the checkpoint file made immutable before the changes, the next kill did: the four
office processes became current, and all 296 checksum-only clients reconnected without end. That run verified no office. By the code, such a
relay skips to the latest horizon in one batch, so an office at a skipped horizon needs a comparison, which those clients cannot answer.

## Earlier figures that were not measured again

Lag through a move on the fleet, when that took about 9 s:

![Lag through a move on the fleet](lag-reassignment.svg)

More offices and writes, on version 0.1.0:

`fleet --rows 5000000 --moved-prices 30000 --process-offices 0 --scenarios peak`, with **checksum-only clients**, five of them
verified. The rate of 50,000 is a replay: the source runs with `fsync = off` and `session_replication_role = replica`. Its 200
clients still saturate the source's 8 cores.

| Relays | `--offices` | `--rate` | Achieved | Cores of each relay | Relay MiB | Source cores | Lag p99 | Limit |
|---|---|---|---|---|---|---|---|---|
| 1 | 500 | 5,000 | all | 0.7 | 740 | 0.9 | 187 ms | |
| 1 | 500 | 12,000 | all | 0.9 | 760 | 2.0 | 196 ms | |
| 1 | 500 | 50,000 | 35,000–39,000 | 1.1–1.3 | 850–880 | 6.2–6.6 | 0.9–1.9 s | [the source's CPU](single-row-load.md#the-replay-without-the-lock) |
| 1 | 5,000 | 12,000 | all | 4.0 | 1,040 | 2.1 | 254 ms | |
| 1 | 5,000 | 50,000 | 37,000 | 5.6 | 1,950 | 6.5 | 1.9 s | the source's CPU; the relay sends 3.3 million rows a second |

## The relay's backlog on the same machines

`relay-backlog` with 20 million rows, in records a second. Each build ran under its own harness, whose checksum-only clients speak its protocol, in
rotated order.

| Machine | 0a2237c | ff3eeb05 | 120fe1ae |
|---|---|---|---|
| 1 | 171,000 | 73,000 | 86,000 |
| 2 | 104,000 | 88,000 | 82,000 |
| 3 | 92,000 | not finished | 74,000 |

So the loss is real, and precedes the pending definitions and the new kinds of rules. It is not profiled. The first suspect is the change set, which
now builds masks for all 1,500 offices in every small batch ([shared moves](shared-moves.md)).
