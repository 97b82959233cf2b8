# The independent record

The store, the office's page writes, the control log, key tracking and the protocol were rewritten after 0.3.0, and office writes, edges
and devices were new. A model that wrote none of that code extended the fault test from the brief and the manual, and ran it.

## Promises and their checks

| Promise | How it is checked |
|---|---|
| P1, P2, P4, P6: no orphans, whole transactions, no lost change, no leaks | Every state that a reader sees, at offices, at devices and behind edges, must be the office's slice after one recorded commit, and never an earlier one. |
| P3: convergence in 60 s | `wait` after each 25 faults, each failover and the end; then an exact comparison |
| P5: refusals are parked and reported, and dependent rows held | With `--local-data`, every office refuses one item in 40. In each snapshot the rows must differ from the slice exactly where an exception with a true cause says so. `parked list` must agree at the end, and all must clear within 60 s of their cause. |
| Local data survives deliveries | An application keeps its own record of its notes, column values and commits. A removed row's value must be saved and return with it. Triggers keep a copy of a table, which must equal it. |
| No commit after `pause` is delivered | The office's stock version must not exceed the source's at the pause. |
| A revoked office exits and keeps its rows; a new token continues | Its exit status, and the checks of its states and writes |
| P7: exactly once and whole, or rejected and kept | Each written row carries its write's serial number, and triggers at the source record it. The recorded changes must be exactly the write's, in one transaction. A rejection must be in `writes list`. |
| P7: in order | Each write records its predecessor in the outbox, so the check also holds for restored and copied files. |
| P8: only what is permitted | Eight kinds of forbidden write must be rejected whole. A customer must be the office's at the commit timestamp of an update or delete. A reason must not have the server's text. |
| `applied` and the rows change together | In each snapshot, a sale is applied exactly if its marker row is there. |
| A merged view shows an operation once | Its counter must be the table's plus the pending additions. |
| An edge holds only its region | Its files are searched for 16 random bytes of each office. Those of its own offices must be found, which shows that the search works. |

## Design

The record of commits orders all writers with one lock. That was rejected for office writes: the relay makes constraints immediate after each write, so
a deferred trigger would hold the lock through the relay's transaction, and hide the races between a write and a reassignment. Logical
decoding was rejected because the order of commit records is not always the order of snapshots. So writes have tables of their own, with
triggers that take no lock, and invariants instead of exact states. Their final state is compared exactly.

Refused rows do not fit the record of commits either, because an office then equals no recorded slice. Their tables are a function of a version
number that each office receives, so a reader computes its own expected rows, even when a failover repeats versions.

## Runs

### Before capture, the closure, the feed and the merge were rewritten

All but the last ran on 16 cores of a machine with a load average between 40 and 130, where a JVM's start took up to 40 s.

| Product | Scenario, seed, options | Faults | States | Writes | Result |
|---|---|---|---|---|---|
| ee9db29a | `wholesale` 101, all offices in arrival order | 102 | 3,465 | | Passed |
| ee9db29a | `depots` 102 | 25 | 227 | | Failed: 7 |
| 9eff0985 with writes | `wholesale` 201, tills | 55 | 3,030 | 11,594 | Failed: 1 to 4, and 9 |
| 9eff0985 | `wholesale` 202, edges | 56 | 4,535 | | Passed |
| b9203049 | `clinics` 204, edges | 25 | not checked | | Failed: 7 and 8; then interrupted |
| 4ee4613a | `clinics` 204, edges | 52 | 2,558 | | Failed: 8 |
| 4ee4613a | `libraries` 205, tills, edges | 30 | 3,620 | 10,111 | Failed: 3, 5 and 6 |
| 0c0c0bb3 with the fix of 6 | `wholesale` 206, tills, edges | 62 | 3,611 | 12,434 | Passed |
| b1b823e0 | `depots` 102, edges | 32 | 725 | | Failed: the recreated office below, and the unlisted text "PGStream is closed" of a lost connection |
| b1b823e0 | `libraries` 205, tills, edges | 31 | 2,728 | 8,210 | Failed: 10 |
| 4acd9d5d, on 32 cores | `libraries` 205, tills, edges | 56 | 3,187 | 5,610 | Passed |

With both `edge-*` defects planted in one build, 372 of 469 states were in violation. The `write-*` defects are in `testkit/planted-bugs`, and unit tests plant
one defect for each check of writes.

### After that

These ran on 4 cores, which a run with edges saturates, while the host took up to half of their time. A run ends soon after its first failure.

| Product | Scenario, seed, options | Faults | States | Writes | Local snapshots | Result |
|---|---|---|---|---|---|---|
| 31892bc5 | `clinics` 204, tills, edges | 29 | 1,545 | 8,643 | | Failed: 11 |
| 31892bc5 | `depots` 401 | 55 | 1,261 | | | Passed |
| 815b06ba | `wholesale` 402, local data | | | | | Failed: 12 |
| 815b06ba | The same, with the test corrected | 45 | 1,871 | | 1,496 | Passed |
| 37931da5 | `clinics` 403, tills, edges, statement triggers | 25 | 636 | 5,504 | | Failed: 11 |
| 37931da5 | `depots` 404, edges, statement triggers | 54 | 1,426 | | | Failed: 13 |
| 92be0dc0 | `freight` 405, edges, local data | 102 | 4,346 | | 2,586 | Passed |
| 92be0dc0 | `factories` 406, local data, statement triggers | 56 | 1,778 | | 1,832 | Passed |
| 74b0014d | `clinics` 403 again | 26 | 911 | 5,369 | | Failed: 11, with 817 writes still pending at the end |
| c0a75f17 | `libraries` 407, tills, edges, less load at the source | | not checked | | | Failed: 11; then its data was deleted by mistake |
| 75f015dd, on 32 shared cores with 5% idle | `clinics` 204 again | 26 | 1,682 | 5,135 | | Failed: 11, at two devices whose edge had needed 15 and 27 s to restart |

These had enough CPU time. All had tills, and all but one had edges.

| Product, machine | Scenario, seed, options | Faults | States | Writes | Local snapshots | Longest wait for writes | Result |
|---|---|---|---|---|---|---|---|
| 194558f3, 8 idle cores | `clinics` 204 | 133 | 5,096 | 15,999 | | 5.4 s | Passed |
| The same | `wholesale` 408, local data | 65 | 3,359 | 9,930 | 2,725 | 10.7 s | Passed |
| The same | `libraries` 407 | 58 | 3,425 | 7,979 | | 5.0 s | Failed: 14 |
| The same | `depots` 409 | 5 | 148 | 406 | | | Failed: 15 |
| 194558f3, 32 shared cores | `wholesale` 410, local data | 74 | 2,963 | 8,158 | 2,041 | 3.4 s | Failed: 16 |
| With the fixes of 14 and 16, the same cores | `wholesale` 410 again | 64 | 2,505 | 7,972 | 2,011 | 15.0 s | Passed, but lost no migration |
| The same | `wholesale` 411, only failovers that lose commits, no edges | 12 | 14,038 | 22,877 | | 2.1 s | Passed, with 543 writes rejected as `lost_schema` |
| 6acb2acb, 8 idle cores | `wholesale` 410, local data | 65 | 2,383 | 7,873 | 2,048 | | Passed |
| The same | `libraries` 407 | 66 | 3,400 | 7,442 | | | Passed |
| The same | `clinics` 403 | 149 | 4,834 | 14,600 | | | Passed |
| The same | `freight` 412 | 202 | 7,384 | 18,892 | | | Passed |

No run of the product had a wrong office state, a lost, duplicated or partial write, or lost local data. One had writes with wrong values.

### Other checks

| Product | Check | Result |
|---|---|---|
| 815b06ba | A till in Python, written from the manual alone: 17 writes with its link down, then up, and a retry | It worked at the first attempt. The manual did not say that `wait` ignores pending writes, that an insert accepts invalid JSON, what `result` has after an `add` or a delete, and how a function gives a reason. |
| 37931da5 | 16 rounds of up to 60,000 rows with extreme numbers and patterned strings, to SQLite, PostgreSQL and through an edge, with kills, a local trigger and a local writer | Equal to the source |
| 37aa4397 | `tools/planted-bugs` with both `edge-*` patches | Both detected: 6 disks, and 2,735 of 3,596 states |
| 194558f3 | 10,000 seeds of the simulation, a quarter with edges | 14 failed. In 13, an edge could not prepare a delivery and made the office reconnect. In one, the checker did not expect a row to be held behind a unique conflict with a row whose delete had been refused. At 6a393ea6, that seed and 12 of the 13 were repeated, and passed. |
| 6acb2acb | The same 10,000 seeds | All passed. |
| 92be0dc0 | 1,250 writes that race with reused and swapped keys and unique values, in savepoints too, while the relay is paused or its feed blocked | No foreign row was referenced or delivered. |

## What broke

1. After `accept-history`, writes that were not lost turned pending beside their rows, and merged views showed them twice. Fixed in 5920ac3a.
2. Four inserts referenced a customer that the office had neither at the write's position nor at its commit, only in between. Fixed in 56c430c4.
3. A migration during the proof of a reference logged a warning with a stack trace. Not seen after 56c430c4.
4. In SQLite, each renamed column resolved all merged views again: 292 ms against 6 ms, and up to 20 s of write lock under load. Fixed in 5920ac3a.
5. A relay whose address had just moved to the new primary applied new writes before the lost earlier ones, at all eight devices. Addressed in 393526f2.
6. An edge never left the relay of a writable former primary, so its offices did not converge. Fixed in b1b823e0.
7. The test was outdated: `depots` and `clinics` give an office's id to a different row, which now pauses the office. Their rules name an `identity_column`.
8. Twice, `wait` timed out for offices behind edges. In the second run an edge had needed 30 s to start. In the first, three offices were applying
   deliveries all the time, and the count of current offices also fell during the second. **The cause was not found.**
9. The test was wrong: it did not allow `unproven_reference` for a forbidden write, and a till locked the empty file before the office's first start.
10. After a split brain, one write of a device was again applied before an earlier, lost one, although 393526f2 was in the build. The device had
    reconnected to an edge that was moving to the new history, and a batch had no position before the connection's first settlement. Each batch
    now has the office's present position. Three devices had also needed over 60 s to send their
    lost writes again, at a load average of 150. With that fix and less load, the same seed passed once, and decided all writes within 1.5 s.
11. Writes were pending for over 60 s after all faults had healed. A device got 1 to 3 decisions a second, and offers 5. The tills' writes are
    unusually hard: about a third are rejected, and their customers keep moving. With enough CPU time the same seed passed, though on a later
    build. Three costs were found, each of which an overloaded machine multiplies:
    - A proof about a changed parent waited for the relay's lag. Since f3c4ca53 it reads the journal.
    - With 20 ms added to the source's round trip, a backlog of 200 writes took 1.2 s. With every fourth rejected, it took 2 to 4 s, but 10 to 16 s if
      the cause was `forbidden_reference`.
    - After a split brain, five devices on one relay resent 1 or 2 writes a second each, and three on another 7 to 10. A thread dump suggests that
      they shared the two connections that wait for the ledger. Fewer writes wait for it since, and the wait no longer keeps a device there.
12. The test was wrong: it expected the states in `_slicerelay_exception` in lower case, as the manual wrote them.
13. The test was wrong: an edge without relays turned away another edge during a failover, with a warning that the test did not list.
14. An edge's subscription overtook its parent's task that opens the feed. It lost the connection with a protocol error, and reconnected. Fixed.
15. The test does not support tills in a scenario that deletes offices. The first failure came 0.16 s after the office was rightly emptied.
16. **81 writes put their values in the wrong columns.** A failover had lost a migration that swapped two names, and with it the source's record of the
    names under which the writes were made. The relay then used the present names. It now rejects such a write as `lost_schema`, and the test allows that
    cause for a write from a lost history. The record seldom loses a migration, so a restore by script confirmed both the bug and the fix.

## Not covered

- Large data, and merges large enough for direct I/O. The store's compaction is not counted.
- Network traffic, hostile edges, the revocation of an edge or behind one, rotations, `writes retry`, the 90 days of receipts, and power loss
- Pauses and revocations during a failover, and migrations of the tables that have local data
- Tills or local data in a scenario that deletes offices
- A write that was pending during a failover may end with any outcome that the final source agrees with. A valid sale may be rejected as
  `unproven_reference`, as a sixth to a quarter were: relays are wiped, and keep their logs for 60 s.
- An edge may keep a former office's rows until the end of the run. Only that office's one marked row is searched for.
- Readers sample. The fix of a race is supported by few seeds.
