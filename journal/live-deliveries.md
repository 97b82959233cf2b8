# The cost of a live delivery

## Problem

An office machine of the fleet runs 187 SQLite offices. At peak each commits about 40 rows six times a second. That took 2.7 to
3.75 of the 8 cores, which a reassignment then lacked, and single uninvolved offices stalled for up to 15 s during one.

## Method

`tools/benchmark fleet --rows 30000000 --office-stride 8 --office-machines 1`: one such machine, with the source, one relay and
the load on a second. Both are 8-core AMD EPYC virtual machines with ext4 without a journal. Their speed changed by a factor of
two within minutes, with up to 1.5 cores of steal time. Variants therefore ran **at the same time**, on 20 to 47 offices each,
through a `--launcher` script. CPU per delivery comes from `/proc`, adjusted to 40 rows by regression over the offices. Two groups
with the same build differed by 1 to 6% in user time and 4 to 12% in total. Compare figures only within one row of a table.
Runs that restarted offices skipped the audit that follows a restart.

## Roofline

The WAL of one office showed 51 pages per commit: 49 leaves of prices and products, one for each updated row, and one for the
position. SQLite writes a page with two system calls, and a commit has one `fsync`. Short of smaller pages or fewer commits, that
I/O cannot shrink.

SQLite and its system calls were about 42% of a 2.2 ms delivery, so the bound is near 0.9 ms. One more row costs only 9 to 16 µs
on a quiet host. Over half of the cost is therefore per delivery. The probable reason is that each process starts with cold
caches; the machines have no hardware counters to show it.

## Adopted

| Change | Effect by itself |
|---|---|
| `CompileThresholdScaling=0.25`. Code that runs once per delivery was still interpreted after minutes. | 1.88 to 1.48 ms in the first minute of load. After eight minutes, the default has nearly caught up. |
| The session's thread writes the acknowledgement, the heap limiter waits for a collection, and the monitor deflation thread sleeps | Together 4.94 ms to 4.18–4.35 ms on a slow host. The limiter fell from 127 to 36 µs, and deflation from 57 µs to 0. |
| PRAGMA values without a result set, table names on demand, a buffered TLS stream | These were 9% of the profile. The gain was within the noise between groups. |
| A delivery replaces the relay's heartbeat | 1.4 fewer packets a second for each office, by construction; not timed |
| Checkpoints at 12 to 16 MiB instead of 16 to 32 | WAL files of 18 MiB instead of 32, which is 2.6 GiB of disk and page cache per machine. Checkpoints at 8 to 16 MiB wrote 6% more bytes for 1% more CPU, and at 4 to 8 MiB 15% and 5%. |
| The checkpoint thread repeats until a round sees no commit | Not timed alone. SQLite's `walCheckpoint` syncs the database file only in such a round, so on a busy disk the sync could fall to the writer. |
| `TrimNativeHeapInterval`, with a threshold scaling of 0.25 instead of 0.1 | Resident peak through a first load and a move 81–90 MiB instead of 86–95. The scaling of 0.1 is 16% faster for the first 40 s, and equal afterwards. |

Cached SQL text, unboxed binding, and fewer commits while large deliveries queue came with the work on large deliveries, and are
part of the result.

## Result

| | Before | After |
|---|---|---|
| Office cores at peak | 2.73 | 1.91 |
| CPU per delivery after a minute of load | 2.24 ms | 1.5 ms; 1.2 ms in the second and third minutes of another run |
| Office writes at peak | 168 MiB/s | 180 MiB/s, with the first load's checkpoints |
| Lag p99 at peak | 196 ms | 185 ms |
| Three moves | 34.1, 26.7, 26.9 s; floor 12.8 | 26.8, 17.3, 41.6 s; floor 11.0 |
| Last losing office | 12.9, 13.6, 11.4 s | 6.5, 5.5, 5.0 s |
| Worst uninvolved office's p99 | 14.9, 2.0, 1.5 s | 1.5, 2.2, 5.5 s |

Each column is one run. In the second, three quarters of the offices had other threshold or trim options. Two runs that began just
after a restart of all offices took 2.5 and 2.6 cores. The aim of half the CPU was thus nearly reached only by warm processes.

In the 41.6 s move, nine offices met 1.75 s of silence and reconnected. The median gainer took 14 s, and the last 41 s. Neither
the silence nor that office's delay is explained. Replaying a resumed transfer into one office took 3.7 s against 2.9 s, so the
relay's filtering of a resumed transfer was the next suspect.

Such silence was later traced to packet loss ([fleet.md](fleet.md)). Reading the code then showed that an office which waited for a
permit could not reconnect until it had one. It then rolled back and queued again. A cancelled delivery now leaves the queue.
`relay-kill-in-move` with 30 offices and 24 gainers went from 16.6, 21.6 and 17.1 s to 15.2, 18.5 and 15.9 s, one pair on each of three
machines. Uninvolved offices' p99 rose from 1.1–1.5 s to 1.2–2.0 s. The 41 s itself was not reproduced.

The final profile of the session's thread: kernel 36%, compiled Java 35%, SQLite 21%, the JVM's runtime 4%, libc 4%. The Java share
is TLS, sockets and buffers 11%, this project's code 8%, and the driver 3%. No Java method exceeds 0.5%.

## Rejected

| Attempt | Result |
|---|---|
| C2 | 3.6 ms against 2.7 ms, and 100 MiB resident against 77 |
| Transparent huge pages | 10% less user time for 2 to 4 MiB more; with glibc's as well, 9 MiB more. The 96 MiB limit leaves no room. |
| A shared application class archive without relocation | No CPU gain; 14 MiB less private memory. See [jvm-start-up.md](jvm-start-up.md). |
| Compact object headers, less inlining, a longer compile queue timeout, a threshold scaling of 0.03 | No CPU gain above the noise |
| For memory: `-Xshare:off`, a 2 MiB young generation, inline string concatenation, a class path without the relay's jars | 0 to 2 MiB each |
| 1 KiB pages | 4% less CPU, and a third fewer bytes written. They slow large deliveries ([office-speed.md](office-speed.md)). |
| `fdatasync` | Not built. sqlite-jdbc calls only `fsync`, whose inode write is 3% of the profile. Syncing from Java after the commit would show readers rows that a power loss can take back. |
| "Align the offices' delivery timers" | With four ticks per interval, the relay took 0.63 cores instead of 0.74–0.77 in two alternating pairs of runs. The bursts raised the p99 lag from 194–195 ms to 203–211 ms, and lag has less margin than relay CPU. |

The relay's link threads have a flat profile too: encoding 22%, waiting and waking 20%, reading acknowledgements 17%, socket writes
12%, TLS 10%, planning 6%.

## The interval with few offices

The 160 ms between deliveries were chosen for 187 offices on a machine, and were most of the lag in every smaller installation too.
The interval is now 0.8 ms for each office, between 40 and 160 ms. It follows the offices that exist and not those connected to
one relay, so neither a failover nor a further relay changes it.

One pair of runs on each of three 8-core machines, one pair in reverse order:

| `single-host --rows 5000000 --offices 30`, 12,000 changes/s | 160 ms | 40 ms |
|---|---|---|
| Median lag | 103–105 ms | 39–40 ms |
| Lag p99 | 189–199 ms | 88–101 ms |
| Office cores | 0.91–1.04 | 1.26–1.40 |
| Office writes | 157–161 MiB/s | 164–169 MiB/s |
| Move | 11.3, 13.3, 13.9 s | 11.0, 15.3, 13.6 s |

| `peer --rate 4757`, 100 offices | SQLite, 160 ms | 80 ms | PostgreSQL, 160 ms | 80 ms |
|---|---|---|---|---|
| Lag p99, ms | 179–181 | 102–103 | 183–189 | 108–136 |
| Central cores | 0.95–1.04 | 1.09–1.17 | 1.07–1.22 | 1.09–1.20 |
| Sustainable thousand changes/s | 26.9, 26.9, 22.6 | 22.6, 22.6, 22.6 | 19.0, 16.0, 16.0 | 19.0, 19.0, 19.0 |

The rate moves by one step of its search, in opposite directions for the two databases. Half the lag was judged worth the CPU.

## A full disk

A failing office used to reconnect within 4 s and download its delivery again. Now it waits a quarter of the outage so far, at
most 30 s, and keeps its spool. If the spool itself does not fit, it refuses the delivery at Begin until there is more space.

An office on a tmpfs of 3 MB for 60 s and 20 MB for 120 s made 21 connections, and `status` named the cause. It was exact 27 s
after the file system grew. The WAL of a failed transaction keeps its size until the next checkpoint, so it held 16 of those 20 MB.

## A cold page cache

With its file evicted, an office read two or three pages for each row, one after another and under the write lock. During a move each such read waits
behind the merges' requests. Three offices with 4.7 million rows ran at the same time, with deliveries of about 125 rows, and their files were evicted every
2 s. No merge was running.

| | Median from the first message to the commit, two runs | Longest in the second |
|---|---|---|
| 0.3.0 | 22, 31 ms | 140 ms |
| Arrival order and pages of 1 KiB, which need more reads | 29, 42 ms | 200 ms |
| With each b-tree level requested for all rows at once, before the lock | 11, 11 ms | 51 ms |

That repeats SQLite's searches, so an office does it only if it has read from the disk since the start of its last delivery. It covers the key and the row,
and not the other indexes of an insert or a delete.

Committing without a sync, and syncing after the write lock is released, would shorten local writers' waits further. It was rejected again, because readers
would see rows that a power loss can take back.

While others merge, an office now takes a delivery every 250 ms instead of 550, which alone had kept its lag above half a second. That was not measured.
