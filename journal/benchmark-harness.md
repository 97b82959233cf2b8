# Benchmark harness

## The office floor

The floor is the roofline of the main number, so a slow loop would flatter the product. The first loop inserted 128 rows per statement with a 128 MiB cache and no foreign key checks. It was not the best.

One thread inserts 300,000 price rows into a SQLite table with 100,000 rows and two indexes, and commits durably. The machine was shared and noisy; figures are ranges of three to five runs, comparable only within a group.

| Group | Loop | Seconds |
|---|---|---|
| 1 | indexes kept, 128 MiB cache, 128 rows per statement | 1.4–2.6 |
| 1 | the same, one row per statement | 1.2–2.1 |
| 1 | indexes kept, 16 MiB cache | 1.4–2.1 |
| 1 | indexes kept, 2 MiB cache | 2.3–4.3 |
| 1 | indexes dropped and recreated | 0.9–1.7 |
| 2 | recreated, 128 MiB cache, `temp_store = MEMORY` | 0.91–1.39 |
| 2 | recreated, 128 MiB cache, `temp_store = FILE` | 0.76–0.92 |
| 2 | recreated, 2 MiB cache, 16 rows per statement | 0.76–1.01 |

Two guesses were wrong: rows per statement made no difference above the noise, and `temp_store = MEMORY` made index builds slower. On `single-host` (32 cores, one run), keeping the indexes took 51.1 s and recreating them 30.0 s. The default floor therefore recreates them.

The floor runs in the offices' own files after undoing the move, because copies would double the disk needed. The file then has free pages, which the product's first move does not have. Rows are decoded beforehand. Both can only lower the floor. The floor's row count agrees with the deliveries' (128.5 against 129.3 million; the rest is concurrent load).

## Lag

Polling 1,500 office databases would cost more than the replication. Offices log the horizon and time of each commit instead. Each load transaction returns its id and its offices, and the harness finds the first horizon whose snapshot sees that id. A client that is descheduled reads its clock late and would understate lag, so the commit time is the earlier of the client's time and the horizon's.

## Load clients

With 48 clients the load was not open-loop in effect: when offices slowed the shared disk, commits queued and the rate fell to 8,590 changes/s at peak and 3,206 during the move. With 200 clients, in another run, it was 12,045 and 9,501. Results state the achieved rate for that reason.

## Several machines

Each machine runs one fixed role from its own command line. Roles exchange only tokens, an end-of-run marker and measurements, through a table on the source server. The cost is that faults on several machines must be injected from outside the harness.

## Writing 30 million records

The first version updated 1,000 consecutive prices per transaction. That fills whole pages, so PostgreSQL could not use heap-only updates, and two runs that included `offline-office` exceeded the 32-core machine's time limit. Scattering each transaction's rows took 4.3 s instead of 11.5 s, and 63 MB of WAL instead of 176 MB, in a test of 450,000 updates without capture (one run, shared machine). The scenario now writes about 130,000 records a second on 8 cores.

## The floor is deleted

The floor was the limit of SQL statements, not of the hardware, and a target tied to it hid a factor of five. Commit 0a2237c has its code. Two measures replace it: the stages of each move, and the spool probe.

The probe must run the measured build's own office code, because builds differ in their protocol. The harness therefore reads a running office's command line, and starts it again with the probe as its main class. The probe leaves the office's database unchanged, so the real office catches up afterwards and the run is still verified.

## Local writers

A writer is a thread of the harness with its own connection, so it locks as another process does, without 1,500 more JVMs.

The first `fleet` run of 0a2237c with writers had no result. Two minutes after the reassignment scenario began, its first move had not finished. One office machine had 13.2 GB of WAL beside 11.1 GB of databases, and its 24 GB disk was full. The least loaded machine had 3.7 GB of WAL. Offices that did not gain the list had large WALs too. The read snapshots of audits are the suspected cause; that was not checked.
