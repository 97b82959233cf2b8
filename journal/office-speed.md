# Making the SQLite office fast

[large-deliveries.md](large-deliveries.md) continues this entry, and revises its permits, checkpoint delay and statement size.

## Problem

In a reassignment each gaining office inserts about 540,000 rows: 300,000 prices and 240,000 products, with four foreign key indexes. Prices arrive in id order, and their products in random order. The first correct version took 19 s of CPU for that and passed 8.7 GB to `pwrite`, for under 100 MB of data. With hundreds of offices on a machine, small live deliveries alone also saturated the disk.

All machines were virtual 8-core AMD EPYC hosts whose speed varied by 30% and more between runs. **Each figure is one run** unless it is a range, so only large differences mean anything. "One office" figures are CPU time, from `ApplyBenchmark` in the office module's tests or from a bare JDBC loop on rows of the same shape.

## Roofline

Bare JDBC, rows decoded beforehand, 4 KiB pages, 8 MiB cache:

| Loop | CPU | Passed to `pwrite` |
|---|---|---|
| 50 rows per statement, foreign keys on | 9.4 s | 3.8 GB |
| the same, foreign keys off | 7.1 s | 3.8 GB |
| the same, 128 MiB cache | 7.6 s | 3.7 GB |
| one row per statement, foreign keys off | 4.4 s | 91 MB |
| `INSERT … SELECT *` from a prebuilt SQLite file | 3.0 s | 245 MB |
| indexes dropped and rebuilt | 2.4 to 3.1 s | |
| – the table inserts alone, at 1, 8, 50 and 400 rows per statement | 2.1, 1.0, 1.2, 1.2 s | |
| – the index builds alone, with a 2 or 8 MiB cache | 0.8, 1.3 s | |
| deleting the same rows, with indexes kept or rebuilt | 4.3, 0.6 s | |

So SQLite needs about 2.4 s per gaining office. With 25 gainers on 8 cores that is 7.5 s before any live traffic.

## One office

| Change, in order | Effect |
|---|---|
| Drop plain indexes during a large run and rebuild them; suspend foreign keys and validate by merge (`BulkLoad`) | gain 19.4 s to 3.8 s; loss 9.1 s to 1.4 s |
| Validate with `child EXCEPT parent ORDER BY`, a merge of two indexes | 52 ms per 420,000 rows; a left join took 73 ms, and `DISTINCT` with `NOT EXISTS` 123 ms |
| Fixed-width timestamps from a date cache | encoding 500 ms to 330 ms; up to 5 bytes less per value |
| Read text through `column_blob` instead of `getObject` | inspection of 880,000 rows 5.7 s to 3.5 s |
| No capturing lambda per value, which C1 allocates through JNI | 13% of an inspection's profile |
| One row per statement while a table has its indexes | 7.1 s to 4.4 s in the bare loop |
| 64, 128 or 256 parameters per statement; a 1 or 8 MiB cache | no difference above the noise; the small cache saves 17 MiB |

The result is 3.0 to 3.5 s for a gain and 1.1 s for a loss, about 1.3 times the bare loop. Products in random instead of key order doubled the gain, to 7.3 s.

**The statement journal misled twice.** The gigabytes above were first taken for cache spills, but a 128 MiB cache changed nothing. A multi-row insert into a rowid table journals every page that it changes, under any conflict policy; the belief that `OR FAIL` avoids this was wrong. Once that journal has exceeded 64 KiB it stays in a file for the rest of the transaction. The single-office benchmark did not trigger that, but real moves did, with 300 to 600 MB per gainer. Keeping the journal in memory took the 75-office move below from 36 s to 28 s on one machine, and from 37 s to 23 s on another.

## Many offices

`tools/benchmark single-host --offices 75 --gainers 25 --losers 5 --rows 5000000 --rate 3000`, with the source and three relays on the same 8 cores. The write rates include part of the first load's deferred checkpoint.

| Pages, checkpoint at, least interval | Deliveries/s | Office cores | MiB/s | Lag p99 | Move |
|---|---|---|---|---|---|
| 4 KiB, 12 MiB, 100 ms | 642 | 1.9 | 132 | 132 ms | 26 s |
| 2 KiB, 12 MiB, 100 ms | 640 | 1.9 | 94 to 96 | 130 to 136 ms | 28 to 37 s |
| 1 KiB, 12 MiB, 100 ms | 642 | 1.9 | 69 | 128 ms | 43 s |
| 2 KiB, 48 MiB, 100 ms | 641 | 2.0 | 75 | 129 ms | 26 s |
| 2 KiB, 48 MiB, 160 ms with back-off | 442 | 1.7 | 75 | 187 ms | 25 s |
| 4 KiB, 48 MiB, 160 ms with back-off | 442 | 1.2 | 101 | 183 ms | 22 s |

The office floor was 11 to 14 s. The source, relays and harness took 2.2 to 3 of the 8 cores during each move, and none during the floor.

- **Pages are 2 KiB.** 4 KiB is probably faster for a move where the disk has headroom, but 300 offices with 4 KiB pages saturated a 655 MiB/s disk with no move at all.
- **Pacing is 160 ms**, and up to 480 ms for an office that acknowledges slowly. A live delivery costs 3 ms of CPU among 75 processes, against 0.9 ms in a tight loop, and its profile is flat: commit 20%, row statements 14%, TLS and sockets 14%, compiler 13%, checkpoints 9%.
- **Checkpoints** run on a second thread, at a random WAL size of 16 to 32 MiB. That of a large delivery waits 30 to 60 s, since it writes as much again while other offices are still committing. The jitter and the delay were not measured alone.
- **At most two large inserts per core run on a machine** (`LoadPermit`), so that one office's flush overlaps the next one's computation. With 50 gainers and the disk capped at 200 MiB/s, the move took 53 s against 61 s, and the median office 41 s against 57 s. Where the disk is not the limit it gained nothing: 30 s against 28 s. The first version never held its lock, because `Files.setLastModifiedTime` closes a descriptor of the file.

Updates carry whole rows, and the office writes only the changed columns, so a live update touches no index. See [update-format.md](update-format.md).

## Misses

- **Snapshots.** One million rows load at about 190,000 rows/s, and 13.5 million at 107,000, against a target of 250,000. The profile of a 12-million-row load: index builds 36%, SQLite's inserts 24%, encoding 15%, binding 11%. With a 20 MiB heap that load peaked at 87 MiB resident. Keys in random order, such as UUIDs, load at 65,000 to 75,000 rows/s; sorting them in a staging table is untried.
- **The move is bound by SQLite's own CPU time.** Writing B-tree pages and WAL frames from Java might take a fifth of it, by estimate. It was rejected: it would be a second storage engine that bypasses SQLite's locks, in a file with local data that cannot be replaced.
- **Refusals are slow in bulk.** A 540,000-row delivery with 300,000 refusals takes 32 s, a retry pass 16 s, and applying them after the fix 29 s, in a 24 MiB heap. See [the later work](postgres-office.md#refusals-in-bulk).

[live-deliveries.md](live-deliveries.md) continues the work on small deliveries, and changes the checkpoint sizes.
