# The membership log as bitmaps

## Problem

The log had one event, with its key, for each moved row. A returning office replayed them, looked each key up under the read
lock, and kept the gained keys in a hash set. A list that came and went cost 1.4 s for each office and delivered nothing. Twenty
such lists exhausted the heap, and again after each restart.

## Options

| Option | Decision |
|---|---|
| Sorted runs of keys, merged on disk | Bounded memory, but every office still handles every key twice. Not built. |
| Bitmaps of gained and of lost row ids, applied in horizon order | Needs a merge of all of an office's partitions, and a map of reused ids. Not built. |
| Bitmaps of moved row ids with no direction, combined by exclusive or | Chosen. |
| A cache of results for offices with the same history | Not built. Histories are rarely equal: positions differ, and so do the products that each office keeps through other lists. All of an undone move now costs 6 to 11 ms an office. Offices with equal masks do share one log entry. |

The exclusive or is right because a reader ignores every row that was created after the office's position. Among the other rows
an id names one row, and gains and losses alternate. That one filter answers three traps: reused ids, unlogged inserts, and keys
that the office never held (P6). A key that returns under another id is found by looking up the lost keys. Keys are a column of
their own, read only for rows that are lost in the end.

A resumed transfer kept each omitted key on the heap, and resent every row that had left and come back. It now passes the ids of
the omitted rows to the catch-up, where an omitted insert is one more exclusive or.

Version 1 of the log has no row ids, so it is discarded. An office behind the checkpoint is reconciled once, and gets only the
difference.

## Results

`CatchUpBenchmark DIRECTORY 16000000 5760 1000`: CPU time of planning for one of 1,500 offices, without encoding. One run each, on
a shared and overloaded machine, where equal code differed by up to 50%. The four days are 5,760 checkpoints, 5.8 million changes
and 16 moves; peak load would be 700 times as many changes.

| Milliseconds | `0a2237c` | Bitmaps | Small segments stay open | Skipping in one loop | Sets in bulk |
|---|---|---|---|---|---|
| A list of 300,000 prices came and went | 1,404 | 10.7 | 11.4 | 6.0 | 9.1 |
| Uninvolved in that move | 4.0 | 3.1 | 3.9 | 0.2 | 0.5 |
| It came, 567,000 rows | 514 | 101 | 143 | 125 | 162 |
| It went | 133 | 90 | 94 | 59 | 75 |
| Four days, in every move | 10,187 | 499 | 269 | | |
| Four days, in no move | 304 | 381 | 228 | | |
| Every 16th row updated, no log | | | 205 | 214 | 172 |

Recording a move takes 0.35 to 0.85 s of one background thread, down from 1.1 to 1.6, and 9.2 MB instead of 11.4.

The roofline of the undone move is about 1 ms: 540,000 selected ids at 2 ns. Depositing mask bits into whole words could approach
it, but 200 offices take 2 s of a target of 10, so that was not built.

**Wrong guess:** that bitmaps would help any long absence. An ordinary office's cost was opening 5,760 files, and reading keys in a
second pass made it worse. A checkpoint now writes a copy of a segment below 8 MiB and leaves it open, which left 19 files.

**What remains** is the scan when most blocks of 16 rows have changed: about 10 ns for each row of the store and each office, ten
times the memory bandwidth's limit. That extrapolates to 160 s of CPU for 500 offices at 30 million rows, and 35 minutes at 400
million. One scan for all waiting offices would remove most of it, and is not built. Offices that gained a list more than 45 s ago
also encode it separately.

## Small catch-ups

A priority queue would still leave a small catch-up waiting for running large ones, and time slicing would keep a view open for
every office. So small ones have their own threads. The estimate adds the row counts in the office's log entries, and scans a
sample of one row in 64. Both stop at their limit.

## Pins

| Option | Decision |
|---|---|
| Revoke any pin, and make its readers fail | Each read of an image would need a check. Only idle pins last long. |
| Continue a comparison at a later horizon | It no longer knows which keys the office holds in the buckets that matched. |
| Copy every compared slice to disk | Loses the shared scans when 500 offices reconcile. |
| Revoke only a pin that waits for its office; repeat that comparison from a copy on disk | Chosen. No reader is running, and no office repeats twice. |

## Checkpoints and `explain`

Capture waited once 256 MiB of page copies were queued. Restarting the checkpoint with only the pages changed since would not
converge: by estimate, peak load dirties pages faster than a disk writes them. But it changes only a few words of each, so
copies beyond 64 MiB become lists of those words. If they exceed an eighth of the heap, the checkpoint fails and is retried. This
was tested for correctness, and not timed on a slow disk.

`explain` scans 16,384 rows under each lock, and then repeats its search with the children that it found, checking each. The
first version scanned once for each row of a cycle, which took minutes on a long chain. A cycle now gets one scan for all its rows.

## An undone move within the batch window

On `fleet`, the 200 offices of `undone-move` cost the relays 28 s of CPU, although the log needs 2. They returned within 45 s, so the
two batches were still in memory, and each office merged them row by row: 0.15 s. A sample of 16 rows now detects that large batches
overlap, and such an office takes the log instead (`BatchOverlap`). The relays then used 13.6 s in the 11 s until the last office was current,
which includes 200 TLS handshakes and serving the other 1,300 offices. The bystander's 10.9 s are the start of 25 JVMs on each
machine, at 1.7 CPU-seconds each and more when they compete; that share was not measured apart.

## A faster scan for long absences: no gain

With 40 million rows and no unchanged block, a catch-up costs 260 to 320 ms, of which 55% tests office sets. A loop that handles the sets
of single offices without a call took 273 and 282 ms, so 5dc95e70's `selectIndexes` gained nothing that these runs could show. One scan for all
waiting offices remains the way to shorten a mass return, and is not built.
