# Independent audit of the promises

## Problem

The [fault test](fault-test.md) orders commits with a lock, so it exercises the rules at a few dozen commits a second. It
has no refused rows, and on one machine it cannot drop unsynced writes. An auditor who wrote none of the product checked
the [guarantees](../docs/guarantees.md) with a second recorder and checker, which are not in the repository.

## Method

Six 4-core virtual machines: a PostgreSQL 15 source, three relays, and two with two SQLite offices and one PostgreSQL
office each. Ten writers committed about 1,500 transactions a second on 41,000 rows: reassignments of accounts, invoices
and a 20,000-row list, key changes, cascading deletes, reinsertions and reference cycles. One writer committed
asynchronously, and one kept transactions open and rolled some back. Three offices refused some accounts and had a local
table that referenced invoices.

There is no commit lock. Each transaction increments its writer's row in a table that every office holds, so an office
snapshot carries a vector clock. The auditor's triggers record each row change. The checker replays exactly the
transactions of that clock, computes the slice and compares every value.

| Promise | Check |
|---|---|
| P1 | Every reference in every snapshot read has its parent, local references included. |
| P2, P4 | The snapshot equals the slice of its clock, each replayed change follows its predecessor, and no version decreases. |
| P3 | Time from the end of writes until a reader sees the final state |
| P5 | The differing rows are exactly the listed exceptions, and each has its documented cause. `parked list` equals the office's list. Entries clear within 30 s without a request. |
| P6 | No snapshot has a row outside the slice. No office file contains the marker that an excluded column and another office's rows hold. |
| Acknowledged deliveries are durable | After a power loss or a kill, and before the office restarts, its database has the last delivery that it logged. |
| A rule change is one transaction | Each snapshot fits one version of the rules, in rising order. |
| Local rows survive; capture fails no writer; nodes recover unaided | Row counts, writers' errors, and no action other than restarting processes |

The checker reported each of seven kinds of damage planted in a record. Readers saw at least 70% of the deliveries. Network
traffic was not inspected, so P6 on the wire rests on `SliceIsolationTest`. The longest disconnection was 55 s. Source
restores, credentials and large slices were not audited.

## Results

| Commit | Faults | Transactions | States checked | Wrong | Slowest convergence |
|---|---|---|---|---|---|
| 88bd027 | One-way and full partitions, delay with loss and reordering, pauses, kills, a relay disk wipe, power loss on each kind of node and on all at once, a rule change, a return at 10 Mbit/s | 383,950 | 6,609 | 0 | 3.6 s |
| 6284d3f | 42 at random, with 12 power losses, relay disk rollbacks and two rule changes | 348,540 | 5,863 | 0 | under 0.1 s |
| bbe4afe's change | Source power loss behind a partition, which lost 15 asynchronous commits; clock steps of 2 h; full disks; two rule changes; all relays down | 106,240 | 4,218 | 0 | 28.1 s, of which 21 s had no relay |
| 27d9fdf | Two rule changes, power loss on both office machines and on all relays, of which one returned | 107,969 | 1,543 | 0 | 12.9 s, with the relay's start |
| 5dfdbd4 | The first run's faults, repeated after the last fix | 391,704 | 4,466 | 0 | 3.8 s |

In the third run, the backward clock step stopped eight of the auditor's own writers, so its later faults met little
load. The fourth run repeats those under full load, except the full disks.

The fault test's roles ran beside the second run: 3,752 states, none wrong, but one relay failed on a warning. That was a
product bug. Dropping the trigger of a table that the rules no longer reach waits for the table's readers, and the timeout
was reported as blocked capture. It also made commands such as `wait` fail. The drop is now optional (bbe4afe).

The fault test then passed beside the fourth run, with 1,990 states.

Two recoveries were slow, though within P3. Deliveries resumed 15 s after a source that had lost power silently became
reachable, as the relays waited for their 30 s socket timeout. A rule change paused deliveries for 24 s with round trips
of about 80 ms, 2% loss and faults on two relays: a rebuild took 10 s there, against 1 s without delay.

## Review of the fault test

| Change after a false alarm | As strict? |
|---|---|
| The oracle follows renames (2d82e78) | Yes. It uses the source's object ids and the documented behavior, and still compares every row. |
| It ignores `char(n)` padding (cd7a43b) | Yes, by the contract, since PostgreSQL finds the values equal. Lost spaces in `text` are still reported. |
| It ignores the spelling of the smallest reals (cd7a43b) | Not quite: it also accepted a `double precision` below 1e-42 rounded to `real`. The allowance now covers one or two digits only. |
| Checksum warnings are allowed after a bit flip (1fca60e) | Stricter without flips, where warnings of damage used to be allowed. With a flip, the allowance covers every relay for the whole run, so runs without flips remain necessary. State checks are unchanged. |

Readers' errors were all ignored; a corrupt SQLite file now fails the run. These gaps remain: convergence during a run
trusts the product's `wait`, and the oracle ignores trailing zeros in `text` that looks like a decimal.

## Second audit, after the speed work

Another auditor read the checker, saw it report each kind of planted damage, and repeated the first run's faults. Two
more runs added an eleventh writer that changes the schema or the rules about every 3 s. It adds, drops, renames, swaps
and retypes columns, retypes a key, renames an excluded column and reuses its name, and changes predicates, exclusions
and selectors. The vector clock names the schema of each snapshot and bounds its version of the rules. One PostgreSQL
reader locked its tables first. The other did not, and compared only the six permanent columns.

| Commit | Schema changes | Rule changes | Transactions | States checked | Wrong | Slowest convergence |
|---|---|---|---|---|---|---|
| 52241d7 | 0 | 1 | 438,029 | 4,912 | 0 | 5.4 s |
| With the first fix below | 57 | 19 | 402,099 | 2,423 | 0 | 5.5 s |
| 0328d85, with all four | 62 | 14 | 389,035 | 2,221 | 0 | 3.4 s |
| 72f5094, which refuses a retype that it cannot reload | 0 | 1 | 366,902 | 5,094 | 0 | 3.2 s |

Scripts also checked the manual's statements on single machines without load: schema changes, excluded columns, rows of 8
to 129 MiB, full office disks, locks, backups, row-level security and PostgreSQL offices. They found four bugs. Each fix has a test.

| Bug | Cause | Fix |
|---|---|---|
| P1: after a retype, an open `REPEATABLE READ` transaction at a PostgreSQL office saw 30 invoices and none of their accounts. | A table rewrite is not MVCC-safe. | Wait for snapshots that precede the last delivery, then reload the rewritten rows with `COPY FREEZE`. |
| P5: `parked list` kept an oversized row after its column was excluded. | A migration deleted the exceptions without changing their version. | Count those deletes. |
| A paused `plan` blocked DDL, and the writers behind it, until the test's timeout of 8 s. | The predicate check kept its lock, outside the watchdog. | Release it in the same round trip. |
| `plan` had not ended after 230 s on 2 million new rows. | With outdated statistics, a nested loop rescanned the table that it was inserting into. | Sort before inserting: 37 ms instead of 866 ms for 10,000 rows, in one noisy run. |

Two other fixes for the rewrite were considered and not built. Locking every table fails because a blocked reader already
has its snapshot. Replacing the column shows that reader NULL, and loses the column's local indexes and constraints.

One run was discarded because the source crashed repeatedly. The cause was the auditor's own trigger: in PostgreSQL 15.18,
`jsonb_populate_record` builds corrupt rows after `ALTER TABLE` in the same transaction, in a database without slicerelay too.

Open:

- A PostgreSQL transaction that spans a migration sees NULL in added columns. Readers that lock their tables first avoid that.
- A table that is published, or that another role's table references, cannot be reloaded. It first stayed empty to open
  transactions, with a caveat in the manual. The office now refuses the retype by name, which stops it until an operator acts.
- The reload also locks the tables at the other end of each foreign key, which makes a deadlock with a reader more likely.
  Deadlocks with migrations aborted five reads in the two runs.
- Each schema change ends the session, and the office then tries unreachable relays for up to 6 s each. With two relays cut
  off and frequent changes, deliveries paused for 29 s although the third was reachable. With round trips of 80 ms and 2% loss,
  relays did not keep up with the changes, and deliveries paused for 44 s.
- Network traffic was again not inspected, and only PostgreSQL 15 was used.

## Third audit, with the network traffic

A third auditor first [tried the manual's caveats](manual-audit.md), and then extended the recorder and the checker.

- **Traffic.** A Java agent in each office process copied the bytes that it read inside TLS. The product's codec, which rejects
  trailing bytes, decoded them. Every delivery that an office logged had to be in the record.
- **P6.** The clock rows in a delivery name its end state. That state must include every transaction committed before the connection
  began, and each row must equal a row of its slice in every column. A row of an interrupted delivery, or one that the same delivery
  replaces, must have been in the slice between the connection's start and its receipt, by commit timestamps and with 0.1 s for clock
  skew. Each deleted key must be at the office. No message may contain the marker of excluded columns and dropped defaults.
- **Large deliveries.** Lists of 36,000 and 12,000 rows moved among 68,000 rows, also during a power loss and on a 3 Mbit/s link that
  then broke. Refusing offices parked and retained rows of those lists. One used `CHECK` instead of a trigger, which allows SQLite's bulk path.
- **Backlog.** All relays were cut off from the source for 22 s under load, in a period without schema changes.
- **Rebuilds.** From the second run on, the schema changes also added and dropped a foreign key.

The other faults were one-way partitions, delay with loss and reordering, pauses, a relay disk wipe, and power loss on each kind of node and
on all at once. The checkers reported each of 18 kinds of damage planted in a record, ten of them in the traffic.

| Commit | Schema changes | Rule changes | Transactions | States checked | Rows received | Slowest convergence | Result |
|---|---|---|---|---|---|---|---|
| 661194d | 39 | 9 | 421,286 | 2,950 | 3,326,696 | 6.4 s | No violation |
| 00f869c | 46 | 11 | 383,357 | 3,133 | 2,834,445 | 4.6 s | **P2, P4 and P5 violated** at three offices |
| 01149e6 | 52 | 7 | 406,806 | 3,723 | 3,169,352 | 5.5 s | No violation |
| 851bf39, after the last fix | 50 | 10 | 406,186 | 3,323 | 3,095,790 | 4.8 s | No violation |

In the second run, the refusing offices lost parked and held rows after a foreign key changed, and no list reported them. An office
names the tables that have exceptions by their indexes in its own schema. The new key reordered the tables, so the catch-up across
the rebuild compared the wrong ones. A later migration restored the rows, so `verify` at the end found nothing. A code review found the same bug at
the same time, and 01149e6 fixes it. The next two runs had 13 and 12 such changes.

Limits and open points:

- The record lacks bytes that a relay sent and an office never read. Only PostgreSQL 15 was used.
- After the 22 s cut, deliveries resumed within 5 s. When two relays regained the source after a 14 s one-way cut, just as the third became
  unreachable, deliveries resumed after 12 to 22 s. The cause was not examined.
- With round trips of 40 to 80 ms, 1% loss and a schema or rule change about every 3 s, deliveries paused for up to the whole 20 s of that
  fault. In the log of one run, each change cancelled the relay's copy for the previous one.

## Fourth audit, with the page merge

A fourth auditor, who wrote none of the product, checked the page merge, the bitmap membership log, shared plans and the pipelined
feed. The first round ran while fixes were still being made, and the second after them. No run found a violation or a product bug.

### The fault test on one machine

Each row is the five scenarios, with source failovers and random seeds.

| Round | Commit | Faults | States checked | Wrong | Page merges | Slowest convergence |
|---|---|---|---|---|---|---|
| 1 | A build from about 74541ac | 651 | 15,646 | 0 | 13,169 | 16.3 s |
| 1 | f0816a8 | 702 | 16,505 | 0 | 14,917 | 29.8 s |
| 2 | abe4af8 | 687 | 15,946 | 0 | 14,955 | 20.1 s |
| 2 | 58fea62 | 698 | 16,518 | 0 | 14,383 | 20.4 s |

| Planted bug | States in violation, round 1 | Round 2 |
|---|---|---|
| `merge-lost-cell` | 137 | 284 |
| `merge-stale-index` | 733 | 263 |
| `merge-unindexed-frame` | 751 | 2,555 |
| `skipped-delete` | 1,812 | Not run |
| `split-delivery` | 154 | Not run |

### Power losses on six machines

A source, two relays and three office machines had 4 cores each. They ran the fault test's roles on `wholesale`, with its schema and
rule changes. Those deliveries are small and those offices have no local data, so a second installation ran beside them with a new
recorder, which is not in the repository.

It had 400,000 rows and six SQLite offices, of which three attempted to merge every delivery. Eight writers committed about 400
transactions a second, each with its entry in a vector clock. One moved a list of about 47,000 rows into or out of every office every
2 s. Another added, renamed, retyped or dropped a column, or changed an index, every 15 s. Each office had a reader and a local
writer in other processes, with another build of SQLite.

| Promise | Check |
|---|---|
| P1 | `foreign_key_check` finds nothing in any snapshot, local references included. |
| P2, P4 | The lists, each list's row count and checksum, and the columns are those of the snapshot's clock. No clock entry decreases. |
| P3 | Time from the last commit until a reader sees it |
| P5 | A local unique index parks exactly one row and holds its child. Rows that stay for a local reference equal the retained entries in number. |
| P6 | No snapshot has another row outside the slice. No file left by a power loss contains the marker of an excluded column or of another office. |
| A merge is one durable transaction | After a power loss, a copy taken before the office restarts passes `integrity_check` and the checks above. It has the last logged delivery, and no older clock than a reader saw. |
| Local data is never lost | Every acknowledged local row is present. Every local column has its last value, also after its row has left and returned. |

The checker reported each of nine kinds of damage planted in a recorded state.

| | Round 1: eff8b9a | Round 2: abe4af8 | Round 2: 58fea62 |
|---|---|---|---|
| Power losses of office, relay and source machines | 32, 4, 3 | 21, 1, 4 | 32, 5, 3 |
| Partitions | 9 | 9 | 0 |
| Roles: states checked | 4,713 | 8,600 | 4,295 |
| Recorder: transactions | 136,991 | 179,605 | 123,349 |
| Schema changes | 19 | 25 | 16 |
| Merges of 20,000 rows or more | 604 | 442 | 138 |
| Distinct states checked | 1,641 | 1,278 | 315 |
| Files checked after a power loss | 61 of 64 | 34 of 42 | 59 of 64 |
| Wrong states or files | 0 | 0 | 0 |
| Slowest convergence | 4.4 s | 2.7 s | 2.3 s |

The next power loss interrupted the copy or the check of the remaining files.

In round 1, only 7 files ended in uncommitted WAL frames. That is a lower bound of the interrupted transactions, since a power loss also
drops unsynced frames. In round 2, a watcher therefore paused an office when its WAL had at least 300 to 2,500 uncommitted frames. It
did so 170 times. Of the last run's 63 pauses, 38 ended in a power loss, and the other offices resumed after 20 s.

### Limits and open points

- In round 1, the source role aborted once on `postmaster.pid`, about a second after a power loss. The same command later continued
  the run, but its last minute of faults met no load. These power losses do not reboot, and in round 2 the killed postmaster was
  usually still a zombie at the restart. The auditor's start script then deleted the file.
- On a disk capped at 40 MiB/s, two offices logged `database is locked` twice each, about 20 s after a power loss, and then continued.
  The holder of the lock was not identified.
- The cause of the 29.8 s convergence, in `depots`, was not examined.
- Network traffic was not inspected, so P6 on the wire again rests on `SliceIsolationTest`. Only PostgreSQL 15 was used.
- These power losses keep direct writes and tear no 4 KiB block. They would not reveal a missing flush of the disk's own cache.

## Fifth audit, with definition changes and the network traffic

A fifth auditor, who wrote none of the product, checked pending definitions, DDL without copies, schema changes within a session, the
new kinds of rules, `pause`, the new chunk format and the rewritten merge. No run found a wrong state, lost data or a leak. There were
four lesser findings, of which one is open. The runs at 285ffd08 followed the last fixes.

### Six machines

A source, two relays and three office machines had 4 cores each. They ran the new scenario `workshops` at about 400 commits a second,
with a change of the schema or the rules every 4 to 6 s. Scripts added `VACUUM FULL`, `pause` and `resume`, 25,000 rows in each moving
list, and a time window that one row entered and one left every second.

Of six offices, two used PostgreSQL and three attempted to merge every delivery. Four refused rows through a `CHECK`, a trigger or a
unique index. Each had a reader and a local writer, and was killed or suspended about every 30 s. From the second run on, the writers
also ran local DDL, `VACUUM` and checkpoints. From the third on, connections broke during large transfers, and relay disks were wiped.

Each commit stored its number in a row that every office holds, so every snapshot and delivery names its state. The offices ran a build
whose `FrameSocket` copied frames to a file. This recorder and its checker are not in the repository.

| Promise | Check |
|---|---|
| P1 | Each permanent or local foreign key has its parent in every snapshot. The next check covers the other references. |
| P2, P4 | The snapshot equals the recorded slice of its commit, except for listed exceptions. Neither commits nor rules go backwards. |
| P3 | Time from the last commit until a reader sees it |
| P5 | `parked list` has the office's tables and states. Entries clear after the local constraints are dropped. |
| P6 | Each received row is in the slice of its delivery's commit, or of a commit since its connection began, with 0.1 s for clock skew. Each deleted key was at the office. No schema has the excluded table or column. |
| An exclusion does not wait | No state or delivery of a commit after `init` has returned has the column. |
| A time window depends on the horizon alone | The window's rows are exactly those of the horizon's time. |
| `pause` | No reader sees a later commit before `resume`. |
| Acknowledged deliveries are durable | No Hello is older than the last Ack. A copy of each SQLite file after a power loss passes `integrity_check` and the checks above. |
| Local data is never lost | Every acknowledged local row is present. Each local value is the last one written, and is either in its row or saved. |

The checker reported each of 13 kinds of damage planted in a record, three of them in the traffic.

| | 82791293 | c472989b | 8c3620a8 | 285ffd08 |
|---|---|---|---|---|
| Power losses, and those of all machines at once | 10, 0 | 15, 4 | 5, 0 | 11, 4 |
| Partitions | 11 | 6 | 7 | 17 |
| Commits | 120,192 | 112,976 | 144,814 | 187,851 |
| Changes of the schema or rules | 47 | 49 | 46 | 71 |
| Distinct states checked | 4,347 | 3,023 | 3,709 | 4,980 |
| Page merges | 6,738 | 4,448 | 6,338 | 7,874 |
| Rows received | 29,522,408 | 23,558,926 | 31,630,589 | 42,071,849 |
| Resumed transfers | 0 | 0 | 97 | 112 |
| Slowest convergence | 0.6 s | 2.0 s | 2.0 s | 2.8 s |
| Violations | 0 | 0 | 0 | 0 |
| Unexpected warnings, by finding | 1 | 2, 4 | 4, twice | 4, twice |

### The fault test on one machine

Each row is eight runs with random seeds, and all passed. They cover every scenario, except that the second row has `workshops` twice and
no `depots`. The fault test also detected all six planted bugs at d1fb40c5.

| Commit | Options | Faults | States checked | Page merges | Slowest convergence |
|---|---|---|---|---|---|
| 4cc7847f | A step every 20 s, and 6 s in `workshops` | 1,573 | 36,455 | 36,861 | 21.4 s |
| d1fb40c5; c472989b for `wholesale` | A step every 1 or 2 s | 1,205 | 25,914 | 20,123 | 26.4 s |
| 8c3620a8 | A step every 4 s, five faults at once, two relays, six failovers | 2,014 | 21,899 | 19,809 | 22.3 s |
| 285ffd08 | A step every 5 s, and 1 s in `libraries` | 1,410 | 28,545 | 26,143 | 20.8 s |

### Findings

| | Finding | Cause | Result |
|---|---|---|---|
| 1 | A local `ADD COLUMN` made a merge throw `IndexOutOfBoundsException`. The office reconnected. | The preparation reads the catalog under several snapshots. | It declines if the schema version has changed (c472989b). One snapshot for the whole preparation would pin the WAL. |
| 2 | A relay logged a Netty warning during a partition. | It closed a connection with unsent data. | That logger now reports errors only (8715b4d0). There is no test. |
| 3 | By review: capture could lose races indefinitely without a warning. | Each different message restarted the 30 s timeout. | Only progress or another kind of failure restarts it (70197da6). |
| 4 | An office logged `database is locked`, and local writes stopped for 5 s. | An application's `wal_checkpoint(TRUNCATE)` holds the write lock and waits for an audit's snapshot. The session thread, which would end the audit, waits for that lock until its busy timeout. | **Open.** The delivery is retried, and the manual states the delay. A fix must end an audit without the session thread. |

### Limits

- The fault test now accepts the earlier rules while the product reports a pending change. It is as strict as before on rows and their
  order, but would not notice a deferred exclusion, and only `wait` limits the delay. The six-machine checker tested exclusions
  itself. The longest that any delivered horizon kept an earlier definition was 6.0 s.
- During a partition, one local checkpoint took 11.6 s. An audit that waited for the relay is the likely cause, which was not confirmed.
- On the wire, the 25,000-row lists were checked by list and revision, and the load table by its predicate alone. The one-second window's
  rows were checked only in snapshots. No value was large enough to be omitted from an update.
- Only PostgreSQL 15 and the office's own build of SQLite were used. The fourth audit's limits on power losses apply.
