# The independent record

The store, the office's page writes, the control log, key tracking and the protocol were rewritten after 0.3.0, and office writes, edges
and devices were new. A model that wrote none of that code extended the fault test from the brief and the manual, and ran it.

## Promises and their checks

| Promise | How it is checked |
|---|---|
| P1, P2, P4, P6: no orphans, whole transactions, no lost change, no leaks | Every state that a reader sees, at offices, at devices and behind edges, must be the office's slice after one recorded commit, and never an earlier one. |
| P3: convergence in 60 s | `wait` after each 25 faults, each failover and the end; then an exact comparison |
| P5: refusals are reported | Only negatively: no row may be parked. No office of the test refuses rows. |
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

## Runs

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

No run of the product had a wrong office state, or a lost, duplicated or partial write.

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

## Not covered

- Time limits on an idle machine, large data, and merges large enough for direct I/O. The store's compaction is not counted.
- Network traffic, hostile edges, revocations, pauses, `writes retry`, the 90 days of receipts, and power loss
- Tills or edges in a scenario that deletes offices. A recreated office of `depots` gets region 1, which the search of the disks reports.
- A write that was pending during a failover may end with any outcome that the final source agrees with.
- An edge may keep a former office's rows until the end of the run. Only that office's one marked row is searched for.
- Readers sample. The fix of a race is supported by few seeds.
