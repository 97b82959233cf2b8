# Apply strategies, turns, and an office's other costs

All figures are CPU time on a shared 8-core virtual machine at a load average of 20 to 60. Variants ran at the same time.

## One strategy for each delivery

Six modes mixed two questions: how rows are written, and whether the database's own foreign key check can be trusted. Four
classes took part in the choice. `StrategySelector` now returns a sealed `ApplyStrategy`, and trust is a property of the open
transaction. The migration mode was only "direct, without trust", so it is gone.

`Dialect` had 36 methods, three of which had to be called in order to begin a transaction. It now has 14, and hands out
`Transactions`, `BulkMode` and `WriteMonitor`.

## What SQL keeps

SQL still applies large deliveries with a trigger or a refused row, and on platforms without the page merge. `ApplyBenchmark`
gains and then loses 540,000 rows:

| SQL path | Gain, s | Loss, s | Decision |
|---|---|---|---|
| Binding through the driver's private methods, three runs | 3.8–4.0 | 1.0–1.4 | removed |
| Through its public `DB.executeUpdate`, in the same runs | 4.0–4.4 | 1.0–1.2 | **adopted** |
| Through JDBC's `setObject`, one run | 4.7, against 3.7 | 1.5 | rejected |
| The same without dropping and rebuilding indexes | 12.0 | 7.9 | rebuilding stays |
| The same without the statement journal in memory | 4.4 | 1.5 | stays: only real moves trigger the spill ([office-speed.md](office-speed.md)) |
| A trigger on `price`, before, one run | 25.9 | 6.1 | |
| The same with public binding and a cache of 8 MiB | 22.6 | 4.6 | **adopted**; 91 MiB resident against 84 |

Staged inserts and sorter threads were removed without a new measurement. They gained 35% for tables of millions of rows, and 13%
for a snapshot ([large-deliveries.md](large-deliveries.md)), and those deliveries now merge. Commit ae3c648 removes the former.

## The write lock

A delivery could hold SQLite's write lock while it waited for the network, or for a `LoadPermit`.

- A SQLite office now applies a delivery when it is complete. The exception is a catch-up of a million rows or more, which
  would otherwise miss 30 s on a slow link if it needs SQL. A page merge takes no lock before its last chunk even then.
- `MachineQueue` gives the turn before the transaction. Its file is in `/dev/shm`, which `PrivateTmp` does not hide. A delete
no longer suspends others; it just does not wait.

The queue also tells the machine's other offices to take fewer live deliveries. It stays, by one `fleet` run of two moves each way:

| | With the queue | Without |
|---|---|---|
| Move, s | 10.9, 10.3 | 12.8, 10.0 |
| Median gainer, s | 6.4, 4.9 | 9.0, 7.0 |
| Last loser, s | 5.6, 4.0 | 10.5, 4.8 |
| Worst uninvolved office's p99, s | 0.94, 0.97 | 2.9, 1.8 |

The cost falls on an office with a trigger on a slow link: its move now takes the transfer plus the apply, up to 5 s more.

## Receiving 10 MB

| Stage | ms | Limit |
|---|---|---|
| Socket and TLS, with the JDK | 129–145 | no intrinsics under C1 |
| **With Conscrypt** | 31–34 | about 10 for the kernel and the cipher |
| Writing the spool | 9–14, or 83 in a new process | a copy; fresh page cache costs 4 ms per MB on these machines |
| Reading and deleting it | 5–12 | a copy |

Three alternating runs for TLS. [gainer-profile.md](gainer-profile.md) rejected a native provider when it was 3% of a gainer. It is
15% of the 0.7 s that a merging gainer may take. Conscrypt also needs 3 MiB less private memory. The launcher selects it on Linux, and
an embedded office keeps the JDK's provider.

## A live delivery

`perf` on three office processes, each with about 20 small deliveries a second:

| Part | Share |
|---|---|
| Kernel | 36%, of which `fsync` 14, page reads and writes 8, and sockets 7 |
| Compiled Java | 35%; no method above 1.2% |
| SQLite | 14% |
| Across those: checking that the files are not replaced | 5.5% |
| Across those: the list of warnings | 1.7% |

Two walks over the whole schema in each delivery were removed, with no measurable gain. The file checks stay, because they keep an
office from acknowledging a commit to a deleted WAL. **The profile is flat, and a live delivery is not cheaper than before.** Only
fewer deliveries save much, as during contention.

`-Xms20m` and skipping bytecode verification changed a merged gain by less than its noise, which was 0.8 to 1.5 s.

## On the fleet

In a profile of the fullest office machine, 36 merges and the live traffic took 48 s of CPU. Conscrypt's library had 0.4 s of that,
garbage collection 2.0 s and the compiler 2.5 s. Before the first move, the compiler had 27% of the live traffic's CPU time, because
the load had only just begun. A larger heap would save one full collection of 30 to 50 ms for each merge, but
96 MiB leave no room for it.
