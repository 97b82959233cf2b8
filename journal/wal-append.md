# Appending to SQLite's WAL from Java

A page merge must commit pages without SQL, beside an application whose rows cannot be replaced. `sqlitefile.wal` appends the frames,
and an empty `BEGIN IMMEDIATE` on the write connection holds the lock.

## Safety

| Hazard | Choice | Rejected |
|---|---|---|
| Closing a descriptor drops the process's POSIX locks, and an interrupt closes a `FileChannel` | `RandomAccessFile`s that stay open until their file is deleted. The one `map` call runs on a private thread. | Keeping embedded offices on SQL |
| Readers use the wal-index without a lock | Only the header and the last committed region are changed through a mapping. Later regions are built on the heap and written whole. | Mapping all of it costs 8 resident bytes a frame, and SIGBUS on a full disk. `write` for all of it does not promise atomic 16-bit stores. |
| A failed query can roll back, and release the lock | SQLite's rollback hook ends the page transaction | Relying on each caller to stop |
| `ROLLBACK` after publication keeps stale pages | `COMMIT`, and then `data_version` must have changed, or the connection is closed | |
| `data_version` rises once for our commit and any that follow it | The increment is ours only if our header is still the last one after it was read | Reading it again after the commit hides a local write in between |
| A commit that is synced but not published returns at the next recovery | Each connection's first commit, which reads the position, writes a frame over it. SQL commits had the same hazard. | Doing so even if the WAL has no room for one, which would keep an office from opening on a full disk |
| After a failed sync, a recovery reads the frames from the page cache | They are truncated under the lock, which also returns the space of a full disk | |

The prototype primed every merge with a commit. That is needed only if the WAL is empty or fully checkpointed, so most merges now sync once.

## Cost

First execution in a JVM with the office's options, pages of 2 KiB, on a virtual machine with a load average of 20 to 120 on 8 cores.
Three alternating runs; CPU of all threads, and wall time in parentheses, in ms.

| | Through the page cache | Direct, 1 MiB at a time |
|---|---|---|
| Append and commit 72 MB, with recently freed memory | 63–85 (115–151) | 68–77 (131–167) |
| Append and commit 342 MB, after 3.6 GB of other writes | 668–1,611 (910–2,014) | 272–429 (477–785) |
| Read half of those 342 MB back | 31–50 (30–48) | 60–101 (147–282) |
| Peak resident memory, either size | 65 MiB | 67 MiB |

The guest returns free memory to its host, so fresh page cache costs 4 ms per MB. In C, writing 73 MB took 20 to 34 ms until 1.3 GB
had been written, and 200 to 330 ms afterwards; direct writes took 12 ms. The size of the cheap pool varied from 1.3 to over 3.6 GB, and
the first Java comparison, which stayed inside it, showed no gain. An office machine writes 2 GB in a move. So the part of a WAL that
extends the file is written directly, and the rest through the cache.

The roofline for 73 MB is about 30 ms: 14 for the checksum, 12 for the writes, and one copy. The 342 MB take 60 to 90 ms for each 73 MB,
compilation included. The first `begin` of a JVM costs another 45 to 75 ms, mostly method handles that `FileChannel.map` generates.

One transaction of 2.4 GB, across the lock-byte page, took 53 ms for each 73 MB, and every page was in place after its checkpoint. The
process peaked at 79 MiB. The table of each page's frame spills to a file beyond 2 MiB, but SQLite's own mapping of the wal-index
takes 4 MiB per GB of WAL, as it does after a load through SQL.

Direct writes make a merge pay for rereading its own pages. In the first run on `fleet`, an office machine read 1.3 GB during a move, while
references were still validated on the merged trees. Since they are validated beforehand, a replayed gainer reads nothing from the disk.
A second large delivery before the checkpoint still reads the first one's frames: 87 MB for the inverse of that move.

Not built: a thread that overlaps direct writes with the merge. A write in flight could land after an error had released the lock, and a
machine in a move has other work for the core.

## Checkpoints

A checkpoint used to wait only while offices queued, so the first offices of a move would checkpoint during the others' merges. That of
any commit over 16 MiB now waits 5 to 30 s at random, and again while the machine is contended. It first reads the WAL sequentially, because
the frames are not cached and SQLite reads them in page order. Neither change was measured alone. The pass took 0.6 s for 72 MB.

Copying in Java would save the page cache of the WAL again, and a system call per page. Rejected: locks taken from Java do not exclude an
embedding application's own checkpoints.

## Overlapping readers

A WAL restarts only when no reader uses it, which never happens if two overlap while commits continue. The remedy is a pause of commits for
two read transactions. It is taken only at 48 MiB, and after an ordinary checkpoint has led to no restart.

- One `wal_checkpoint(TRUNCATE)` with a long busy timeout can starve. `walCheckpoint` reads a reader's mark once and then waits for its
  slot, which newer readers may share. So it is repeated with a timeout of 20 ms.
- The first 0.5 s pause only the office, without the write lock. The lock is then held for at most 1.5 s.
- With more than 16 MiB uncopied, the reader is a long one, and nothing waits for it. The office reports a warning, and tries again every 3 s.
