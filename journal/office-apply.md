# Applying deliveries, and isolating refused rows

## Problem

A delivery must commit atomically with its position and leave no orphan, on SQLite and PostgreSQL. Local constraints and triggers may refuse any row, and everything else must still commit. Almost every delivery has no refusal, so isolation must cost nothing until it is needed. 300,000 refusals must fit in an office's memory.

## Decision

A transaction runs in the cheapest mode that may work. If the database rejects it, it is rolled back and repeated in a stricter one.

| Mode | References are checked by | Used |
|---|---|---|
| `BULK` | a merge of whole indexes before the commit | large deliveries into SQLite; see [office-speed.md](office-speed.md) |
| `DIRECT` | the database's deferred foreign keys | other deliveries |
| `CHECKED` | lookups before each write, and the database | after a failure, in retries and in migrations |
| `IMMEDIATE` | the same, with local deferred constraints made immediate | when `CHECKED` fails at `COMMIT` or a trigger ends the transaction |
| `SCANNED` | the same lookups, and a scan of the whole database instead of SQLite's count | when `IMMEDIATE` fails too |

Within the first two modes, a chunk takes the checked path by itself if its row count is not the expected one, if a local key could cascade, or if an exception may involve one of its rows.

Changes that succeed only together (cycles, swapped unique values, a row that replaces another under the same children) are resolved as a greatest fixed point: write the whole group in a savepoint, remove what failed with its dependents, and repeat. Dependents are found through an index of values, so a cycle of 5,000 rows behind one refusal needs no attempt per link.

Unapplied changes are in a private temporary SQLite database, with a durable copy in the office's exception table. The private copy bounds memory and survives `ROLLBACK TO` in the office database.

## Traps

| Observation | Handling |
|---|---|
| SQLite counts deferred violations. Deleting an orphan that a hand edit left decrements the count and hides a new orphan. | After a restart or another connection's write, `DIRECT` is replaced by `CHECKED` until an inspection has found no orphan. `BULK` does not use the count. |
| The count can also stay above zero with no orphan, when rows of one table swap the unique values by which they reference each other. A fault test found an office that failed such a delivery without end. | `SCANNED`. Updates of such tables always take the checked path. |
| `RAISE(ROLLBACK)` ends the transaction, so n refusals would cost n restarts. | `IMMEDIATE` replaces such triggers by copies that raise `ABORT`, and restores them before the commit. |
| Unique checks cannot be deferred in SQLite. Deleting and reinserting loses local columns. | Conflicting rows get temporary values first. |
| A user's column type may round a value with no error. | Rows of such tables are read back, and parked if they differ. |
| Keys that are equal but not identical (`0` and `-0`): the delete of the old key hits the new row. | Such deletes compare the stored key first. |
| A hand-typed key that no image can hold could never be deleted by the relay. | It is reported as a hash and bound back to its original. |

## What was changed after measuring

Figures are CPU time from `ApplyBenchmark` in the office module's tests, on a shared 8-core AMD EPYC machine under heavy load. Single runs vary by about 30%.

- **Exceptions were tracked by table.** One parked product sent every later product and price through the checked path, which costs 40 to 100 µs per row against 6 in `BULK`. A 1 MiB Bloom filter of the exceptions' keys, blockers and referenced values now decides per chunk. Deletes and cycles are still judged by table, because they depend on references that only the stored rows have.
- **Bisection in SQLite** was replaced by single rows after the first failure, with no `ROLLBACK TO` when the statement changed nothing. The reason is SQLite's source, not a timing: after DDL in the transaction, as in a first load, each `ROLLBACK TO` reparses the schema. Together with keeping the failed statement prepared, it changed little without DDL: 47 s to 45 s for a 540,000-row delivery with 300,000 refusals. The time was in the 240,000 accepted rows and in saving exceptions.
- **A retry rewrote every exception that it could not clear**, about a third of a 23 s pass over 300,000. It now writes only those whose reason changed, and takes 16 s.
- **The heap grew to 206 MiB** in that run, and the first guess was a leak. The collector's log showed no full collection: JDK 25's serial collector expands the old generation to the maximum first. The `office` command now requests one when the used heap has doubled.
