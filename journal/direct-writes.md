# Writing merged pages once, without the write lock

An office with 4.7 million rows wrote 313 MB of WAL to gain 483,000, and its checkpoint wrote 311 MB more. It held the write lock for 1.0 to
1.9 s on a fast disk and for 17 s on a slow one, so local writes timed out. [Page merge](../docs/internals/page-merge.md) describes the result.

All figures are from that office, with a writer that commits every 5 ms where one is named. The machine was shared, with load averages of 10 to 70.
Bytes are counted in system calls or at the block device. The slow disk is ext4 on a loop device, whose FUSE file serves one request at a time at
50 MB/s, with 5 ms for each request that does not continue the last. Its read-ahead is 128 KiB, the office has one core, and the file is evicted first.

## Result

On the fast disk, with the writer and a warm cache. The three offices moved alternately, three gains and three losses each, and ended equal to the source.

| | Previous release | Direct | Staged in the WAL |
|---|---|---|---|
| Gain: MB written, with the checkpoint | 622–624 | 161 | 328–331 |
| Gain: seconds until the commit | 1.74, 1.44, 1.53 | 1.14, 1.06, 1.14 | 2.44, 1.75, 1.56 |
| Gain: CPU seconds, with the checkpoint | 2.57, 2.03, 2.07 | 1.38, 0.93, 0.99 | 3.04, 3.43, 3.13 |
| Loss: MB written | 523 | 107 | 216 |
| Loss: seconds | 1.30, 1.34, 1.22 | 1.02, 0.99, 0.90 | 1.70, 1.72, 1.76 |
| Longest wait for the write lock | 1.03–1.33 s | 0.008–0.034 s | 0.019–0.079 s |
| File; its pages and the WAL's in the page cache, MB | 519; 837 | 687; 582 | 688; 751 |
| Peak resident memory, MiB | 87 | 92 | 104 |

After two of the six staged merges, one local commit took 3.3 and 3.6 s. The office had no checkpoint to do, so the application had run it, most likely while the
office's pass had released the lock and was opening its connection. The pass now opens it first, which narrows that gap but does not close it.

## What each change gained

On the slow disk, without a writer unless one is named. Each cell has two moves, or one for the previous release. The bytes alone need 5.5 s.

| Version | Gain, s | Loss, s | Gain: MB read; written |
|---|---|---|---|
| Previous release, with a writer, until its commit | 17.6 | 16.7 | 581; 636 with the checkpoint |
| Direct writes, arrival order and read-ahead by file region, with a writer | 11.3, 10.5 | 10.2, 10.7 | 130; 164 |
| Without the writer, and with pages of 1 KiB | 8.6, 9.6 | 9.1, 9.3 | 134; 162 |
| Read-ahead by b-tree, batches of 4 MiB, and a prefetch while the delivery arrives | 7.9, 10.8 | 9.0, 9.0 | 119; 162 |
| Rewriting isolated unchanged leaves, and separate buffers for interior pages | 7.6, 7.6 | 7.4, 7.3 | 118; 162 |

The fourth row barely helped, and a trace of the device showed why. One leaf in 250 had no change and stayed where it was. That cut the freed pages into
runs of 250 KiB, and the next merge needed 1,400 reads and 275 seeks for its writes.

If every request costs 5 ms, even one that continues the last, a gain takes 9.6 s and a loss 9.5 s, in 520 to 580 requests.

The longest wait for the write lock on that disk fell from 16.8 s to 0.08 s. A whole local commit still took up to 0.5 s there, behind the merge's requests.
On the fast disk the wait fell from 1.0–1.9 s to at most 0.08 s, also with a writer that updates a local column of a merged table.

Live deliveries without read-ahead read 4 kB for each miss. On a partly cached file with 8 MiB of read-ahead, 1,200 rows read 1,110, 709 and 389 kB
instead of 1,884, 1,245 and 561.

## Keeping checkpoints away from the file

| Option | Outcome |
|---|---|
| The checkpoint lock as an open file description lock | Chosen. It excludes an embedding application too, and a blocking checkpoint returns at once. It needs `fcntl`, so the office now links one C signature. |
| The POSIX lock that Java offers | A checkpoint in the same process ignores it, and releases it when it ends. |
| An ordinary read transaction, followed by one commit | By `walCheckpoint`, it protects the same pages with no lock of our own. But `wal_checkpoint(TRUNCATE)` would wait for it while holding the write lock, which the merge needs. Not built. |

The rules came from a prototype in Python, and each was checked against SQLite 3.56's source. Three changed:

- It appended after the largest page count in page 1, the file's header or a frame. An older reader can use later pages that a direct merge has
  written without frames, if a `VACUUM` follows. The end of the file is the bound.
- It judged trunks by `nBackfill`, and so needed a checkpoint before each merge. The read marks give the same bound without one.
- `sqlite3_snapshot_open` holds no lock between uses, so `nBackfillAttempted` must rise too. This rule has no test, since the driver lacks that call.

Omitting the lock, the first commit, the sync of the file, the raised page count, the trunk rule, the end-of-file rule or the frame rule each makes a test fail.

## Local writes to merged tables

| Option | Outcome |
|---|---|
| Start again after any write to a merged table | A till that counts sales in a local column would always end in the locked merge. |
| Merge the two versions page by page | Splits and rebalancing leave no common page to merge. |
| Compare rows on the written pages, and merge the local values as a second delivery | Chosen. With the roles of local and replicated columns swapped, the existing merge maintains indexes and constraints. |

The first design compared only leaves. `btreeOverwriteCell` changes an overflow page without its leaf, so a same-size update of a wide row would have been lost
or left out of its index. The rebase now finds such rows through their index entries, and through the leaf that it remembers for each overflow page that it frees.

The first allocator left the free list for the end of the file after any collision. With pages of 1 KiB, a test file then grew without bound: 20,178 pages
after 120 moves, of which 18,082 were free. It now skips ahead in the free list, and that file stays at about 12,000 pages.

## Long readers

A program that ships the WAL cannot be told from a report: both hold an old read lock. The first version therefore merged under the write lock beside
either, which gave any idle read transaction the old waits. Staging the same unused pages in commits of 1 MiB removes that. It relies on SQLite
accepting a WAL page count above that of page 1, as the raised count after a kill does.

## Bytes in flight

A bounded queue for each merge was not enough: with 18 merges on one disk, other offices' commits took seconds. In a model of 14 processes that each read
and write 100 MB, two runs each:

| In flight for each, each way | Total time | A 4 kB append and sync: median; longest |
|---|---|---|
| 4 MiB | 1.42, 1.36 s | 54–123 ms; 189–219 ms |
| 1 MiB | 1.64, 1.31 s | 34–40 ms; 61–75 ms |
| 256 KiB | 1.80, 1.56 s | 12–15 ms; 19–25 ms |

A single merge on the slow disk needs 4 MiB, so the machine's merges divide that. The first guess, that flushes wait for the host's cache, was wrong: with
writes alone no sync took over 57 ms, and an `fdatasync` for each batch changed little.

## Not done

- **A checkpoint in runs of pages.** A merge leaves under 1 MB in the WAL, and live deliveries write no runs.
- **Publishing before the sync.** It would shorten the lock by one sync, but a reader could see a position that a power loss takes back.
- **`O_DIRECT`.** The new leaves replace the old ones in the page cache, and live deliveries read them next.

## What the tests found

250 new seeds of the differential test failed five times, all from two bugs of the previous release and none from the rebase, which was suspected first. The
sorter took different index entries for equal after a short `RTRIM` or `NOCASE` text. And `IS DISTINCT FROM TRUE` tests a truth value in SQLite, so 12 counted
as a local column's default and was not saved.
