# One scan for a comparison

## Problem

A reconciliation of a 2% difference was slower than a snapshot ([breadth.md](breadth.md)). A large table needs four
rounds, and each scanned it at both ends. An office reads a row in 1.5 to 3.5 µs, so its scans were most of the time.

## Options

Only the chosen one was built. The others were rejected by arithmetic, for offices of 8 million rows.

| Option | Why not |
|---|---|
| Leaf digests in the first round | Still two scans at the office, and 4.5 MB for each audit of an exact office |
| An invertible Bloom filter | Its size must be chosen before the scan, from a difference that is not known. A wrong guess or variable-length keys cost a second scan. |
| Hashes on the office's heap | 12 bytes a row is the whole 96 MiB, without the keys |
| Per-row hashes at the relay too | About 200 MB an office, and 500 offices reconcile at once after a rebuild |

**Chosen.** The office writes each row's bucket, hash and key to a temporary file and answers later rounds from it. An
audit's first query asks for no file, so routine audits do not wear the disk. The relay learns the office's row count
from the first answer, so its first scan can compute the leaf digests, about one byte a row, which sum to every other level.
One more scan finds the rows of the differing leaves. Leaves shrank from 16 rows to 8, which about halves the listed keys.

## Results

`tools/benchmark breadth --rows 2000000 --keys integer --rounds 2`, in seconds, on one 8-core AMD EPYC machine. The two
commits ran one after the other, not alternately. The later one also has a faster cold build, which affects the rule change.

| | Before | "Reconcile with one scan at the office and two at the relay" |
|---|---|---|
| Reconciliation, SQLite | 7.4–9.0 | 4.3–4.5 |
| Reconciliation, PostgreSQL | 11.1–12.7 | 4.9–6.2 |
| Rule change, SQLite | 14.2–18.0 | 10.4–11.4 |
| Rule change, PostgreSQL | 21.9–24.2 | 9.5–9.7 |
| `verify`, both | 6.9–8.5 | 6.1–8.6 |

`verify` of an exact office did not gain, because it already took one scan.

A profile of the SQLite scan is flat, except for the look-up of the native statement for each value. Doing that once
changed the thread's CPU time for a row, with the office's JVM options on a shared and noisy machine, over nine scans each:

| Row | Before | After |
|---|---|---|
| Five numbers | 1.70 µs (1.50–1.94) | 1.41 µs (1.30–1.61) |
| Three texts and a timestamp | 3.29 µs (2.78–3.66) | 2.79 µs (2.48–3.45) |

The relay's scan prefetches images, and the repair after an audit compares only the tables that differed. Neither was timed.

## A scan shared between offices

After a [definition change](definition-changes.md), a relay tested every row's set and hashed the slice for each office.
One digest for each office and table would not help: under load the large tables always differ, and need the leaf digests and
the second scan. So the relay inverts the sets of each range of 65,536 rows into a bitmap for each office, and keeps the hashes
of rows that several offices hold. A range is read at any horizon, and a comparison rereads the rows that have changed for its
office. `SharedScanTest` fails if the changes before or after the view's horizon are ignored.

`fleet --rows 30000000 --office-stride 8` with an empty relay disk, 36 million rows and 187 offices that kept their files, without
load. One run each; the second build has unrelated commits too:

| | Before | "Share table scans between the comparisons of offices" |
|---|---|---|
| CPU time of the relay's planning threads | 106 s | 20 s, read 2 s before the end |
| From starting the office processes until `wait` returned | 101 s | 97 s |

The elapsed time hardly changed, because 187 offices that start and hash 500,000 rows each on 8 cores are the limit. A change
of type in `product` did not gain either: 43 s before and 50 s after. The saving matters with 500 offices on a relay's three
planning threads, which was not measured here. `verify` shares scans too, and was not timed. Background audits do not, because
they are too far apart to repay the memory.

## The audit timer

The interval between routine audits started with each connection, so an office that reconnected within it was never
audited. It now belongs to the relay process (`RoutineAuditTest`). A relay's restart still resets it.
