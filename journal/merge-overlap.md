# Merging during the transfer, and what else delays a merge

## Problem

On the fleet, an office's last chunk came 1.1 to 2.2 s after its first, and its merge began only then. The last machines were those whose host took a third of
their CPU ([the move at full size](full-size-move.md)). In [the chain](chain.md), machines needed two to nine times the CPU time of their merges, and local writes timed out.

## Method

Finvale offices ran on four cores that their source and relay shared, under peak load and mostly with a local writer each. The host took from none to two thirds of
those cores, so two builds ran at the same time where they are compared. The disk's size allowed 4 large offices or 16 of a chain. Pressure on the page cache was not reproduced.

## A crowded machine

| A chain's gain of 949,000 rows | The host took | CPU-s of one office | Of these, in the kernel | Commit after the source's, s |
|---|---|---|---|---|
| 16 offices, first gain | Nothing | 1.38 | 0.24 | 11.9, the last |
| Second gain | Nothing | 0.95 | 0.17 | 8.0, the last |
| 12 offices, three gains, a later build | 60 to 65% | 2.1–2.6 | 0.5–0.7 | 25–33, the mean |

**Crowding alone costs nothing: 16 merges took the CPU time of one each.** A busy host takes its share, and the same work then also counts 2.3 times as much CPU time in the
guest, in user mode as in the kernel. Together that is a factor of six, within the chain's range. That this was the chain's cause is an inference. A first merge costs 0.4 s
more, of which 0.14 s are the compiler's, and JDK 25's AOT cache holds no compiled code.

The busy host also showed **how local writes time out**. An office's reservation of the next checkpoint expired after ten seconds in the machine's queue. Its application
then ran the checkpoint in a commit of 15.8 s. The merge waited five seconds for it, and then held the write lock throughout. The reservation now lasts while the merge is expected.

## Segments

A delivery has its inserts and updates with parents first, and then its deletes. So the rows up to any change of table are normally a valid delivery of their own. The merge writes
them while the next table arrives, on pages that it commits once.

| Design | Outcome |
|---|---|
| One merge that writes each table when it is complete | No table is known to be complete, since live deletes of products follow the prices. Not built. |
| A sequence of merges on the same uncommitted pages, none with a remainder | Chosen. A remainder restarts the merge, once for each process. |
| Children first, or the indexed columns of all tables first | It would overlap more, but SQL needs parents first and whole rows. Not built. |

One office of each build, with 5.4 million rows, behind links of 4 MB/s. The later build has all changes of this file.

| | Before | After | Before, with over half of the cores taken | After |
|---|---|---|---|---|
| Three gains: seconds from the last chunk to the commit | 0.98, 0.91, 0.91 | 0.42, 0.35, 0.37 | 6.1, 5.0, 7.3 | 6.1, 3.8, 4.3 |
| Their losses, which arrive at once | 0.69, 0.68, 0.84 | 0.65, 0.61, 1.24 | 5.3, 5.7, 4.5 | 5.7, 5.2, 4.6 |
| CPU-s of the gains | 1.29, 0.98, 0.96 | 1.56, 1.02, 1.09 | 1.74, 1.62, 1.95 | 1.84, 1.79, 1.91 |
| Of the losses | 0.73, 0.69, 0.82 | 0.87, 0.79, 1.08 | 1.46, 1.57, 1.41 | 1.69, 1.64, 1.41 |

The losses' additional CPU time is unexplained. Each came two seconds after a gain, whose checkpoint is the first suspect.

The gain is at most the time in which the prices arrive, plus about 0.1 s of decoding and sorting. It costs 50 ms, because the prices' check reads the products' keys back from the disk.
So only the first six merges on four cores start early.

## Checkpoints

| Finding | Evidence | Change |
|---|---|---|
| A merge waits for its office's running checkpoint, and then syncs that one's scattered pages. | One gain on an evicted file committed 2.5 s after its last chunk, in place of 0.7. | The office interrupts the checkpoint when the delivery begins. In four later moves of each build the checkpoints took under a second, and the builds did not differ. |
| Postponed checkpoints and audits resume three seconds after the last merge has *started*. | By reading | They wait until it has ended. |
| Nothing is postponed with less than 15% of the disk free, as on a machine that 30 growing offices share. | By reading | The limit is 1 GiB. |
| An office reserves checkpoints only after those of several offices have overlapped. After an idle minute, applications run all of them, and none ever overlaps. | By reading, after a fleet's first peak had a local write of 9.4 s | One frequent checkpoint of an application makes the office take over. |
| The application that has waited for a merge's commit runs the next checkpoint. | The longest local write in six losses took 0.25–0.64 s. | The office runs it. In three losses, no write near the commit then took over 0.17 s. |

## The JVM

Every gain had a full collection of 50 to 59 ms. The periodic one, which should precede it, took the seven young collections of five seconds at peak load for a large delivery.
With a limit of twelve, one of four moves had one. The first merge had another for the code cache. With these changes and inline concatenation, the peak memory was 3 MiB lower in one comparison and 1 to 3 MiB higher in another, at 97 to 99 MiB.

## What stands in the way

A Finvale gain on an evicted file still takes 1.0 to 1.25 CPU-s with its live deliveries. A cached office with fewer indexes takes 0.53 to 0.61, against a target of 0.5. A profile of the former has about these ms:

| | |
|---|---|
| Reading, changing and writing leaves | 490 |
| Decoding and encoding rows | 160 |
| Foreign keys, sorting and the walk | 155 |
| I/O threads and the prefetch | 95 |
| Receiving, and the next live deliveries | 105 |
| Collections and compilation | 80 |
| The rest | 140 |

| Rejected | Outcome |
|---|---|
| Table leaves with `O_DIRECT` in a chain's gain, six offices each at the same time | 2.28, 2.61 and 2.07 CPU-s, against 2.61, 2.48 and 2.16. The change is one condition in `DirectPageWriter.writePage`. |
| Merging indexes on a second thread | Not built. By the profile it shortens a merge by a quarter where a core is idle, which is not on the last machines, and takes 3 MiB. |
| A class path with only the office's jars | Not built. The office needs the largest directory, that of Bouncy Castle, so it would save under 1 MB. |
| Compact object headers; no compressed pointers | No gain above the noise, and 1 to 2 MiB more |

The wrong guess was that the kernel or the queue made a crowded machine slow.
