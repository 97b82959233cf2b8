# Checkpoints on a shared machine

## Problem

With `--local-writers`, the disks of `fleet` saturated: moves took 13 and 24 s, local writes failed, and one machine had 11.6 GB of WAL
([offices in use](offices-in-use.md)). Without writers, the same machines were not saturated.

The cause is SQLite's default `wal_autocheckpoint`. An application checkpoints within any commit that finds 1,000 pages in the WAL. So each
office was checkpointed after 2 MB instead of 14, and every gainer within 2 s of its merge, whatever the office had postponed. With 187 offices,
100 to 200 processes then waited for the disk, and WALs no longer restarted.

## Attempts

One office machine of `fleet` (`--office-machines 1 --office-stride 8`), with the source and one relay on a second machine. Each row is one
verified run, and includes the rows before it. The first two rows share their machines, and so do the others. Other changes lie between the runs.

| Change | Moves, s | Longest wait for the lock, s | Longest local write, s | All WALs under load, GB |
|---|---|---|---|---|
| None | 13.7, 11.0 | 3.4 | 14.2 | 3.8–6.2 |
| Three checkpoints at a time. A waiting pass holds the checkpoint lock, so an application skips its own. | 10.9, 8.7 | 5.1 | 24.5 | 4.6–8.7 |
| Separate queues for large and small checkpoints, and none for first loads. Once checkpoints have overlapped, the lock is also held between them. | 7.7, 8.2 | 4.4 | 8.2 | 2.4–5.3 |
| Overlapping large deliveries also start that. The office pauses for 120 ms after a long transaction, and after a merge while others run. | 8.2, 7.3, 5.7, 5.3 | 3.2; 0.7–1.8 in the moves | 3.2; 0.08 at peak | not read |
| A merge takes the checkpoint lock before it releases the write lock. At most 12 large deletes run at once. | 6.7, 7.0 | 1.0 and 1.6 in the moves | 1.6 in the moves; 0.13 at peak | not read |

Without writers, the WALs take 3.4 GB, and 5.5 GB during a move.

## Decision

Only an office's own process reserves checkpoints. A POSIX lock belongs to the process, so an embedded office could release the lock in the middle
of its application's checkpoint.

The lock is not held all the time, because an application's explicit `PRAGMA wal_checkpoint` then reports that it is busy. An office that has
its machine to itself holds it only for about 3 s after a large commit.

## Wrong guesses

- *Too many checkpoints run at once.* That was a consequence. One queue made it worse: first loads' checkpoints starved among 200 runnable threads,
  and small ones waited behind large ones while their WALs grew.
- *A local writer waits for the merge.* It also waited for the next deliveries, the first of which took 1 to 2 s. SQLite's busy handler polls every
  100 ms, and missed the gaps between them.

## What remains

Twelve merges share eight cores with live traffic, so one holds the lock for 1 to 2 s, of which 0.45 s is its own CPU time. Fewer turns would shorten
that, and were not measured with writers. The longest wait of a whole run, which includes the inverse moves, was still 3.4 s in a later run. Its cause was not isolated.
