# How the fault test knows the right answer

## Problem

Every state that an office reader sees must equal that office's slice at one source snapshot, in rising order. The check must work for any schema and any SQL, DDL included, survive source crashes, and trust nothing in the product. A comparison at the end is not enough: the background audit repairs a wrong office, and a split delivery ends exact.

## Options

Only the last two were built. The others were rejected by reasoning.

| Option | Outcome |
|---|---|
| Evaluate the slice at the product's horizon snapshots | Trusts the office's claimed position, and PostgreSQL cannot query an old snapshot. |
| Hold an exported snapshot for each commit | One connection per commit; TRUNCATE and table rewrites ignore snapshots. |
| Log rows with the test's own triggers and replay them into a second database | A second implementation of capture with the same blind spots: DDL, disabled triggers, partitions. |
| Compute all slices inside each writer's transaction, under a commit lock | Exact for any SQL, and atomic with the commit. About 17 commits/s on 1,000 rows and six offices, under faults, on a saturated machine, with a cap of 30. |
| **The same, plus a load table with an incremental checksum** | Chosen. Adds about 140 commits/s of 1 to 20 rows (cap 200) to the same order. The load table has one trivial rule, so closure under a high rate is left to the benchmark. |

## Wrong guesses

- The first checker assumed that renaming a rule's column pauses delivery until `init`. The product follows the rename, so 69 of 766 states were reported. The oracle now follows renames by object id and checks those states too.
- Faults at a fixed rate would outpace restarts: on a loaded machine a relay took 12 s to start, and a 15 s run saw only 12 states. An injector now waits for 20 new states after each fault.
- With one convergence check at the end, a later kill could hide a stuck node. All faults now heal after each 25.
- The first sequence cursor patch ran a subquery per record. The relay delivered nothing, so the run failed on convergence and proved nothing about the state check.

## Results

Commit 1fca60e, scenario `wholesale`, two runs at a time on each 8-core AMD EPYC machine, at a load average of 20 to 30. Each run took about 12 minutes.

| Options after `--faults 340` | Faults | Commits | Steps | States checked | Wrong | Slowest convergence |
|---|---|---|---|---|---|---|
| none | 342 | 110,209 | 28 | 7,301 | 0 | 9.9 s |
| `--step-seconds 45` | 341 | 104,595 | 12 | 7,638 | 0 | 15.2 s |
| `--step-seconds 0 --journal-retention 10s --log-retention 20s` | 342 | 117,544 | 0 | 8,669 | 0 | 8.1 s |

Four earlier runs had 403 faults, 9,505 states, none wrong, and a slowest convergence of 22.0 s. One of them failed on a checksum warning, which the test now expects in runs with bit flips only.

| Planted bug | Wrong states |
|---|---|
| Sequence cursor | 347 of 353 |
| Skipped delete | 439 of 452 |
| Split delivery | 90 of 573 |

After the last fix (5dfdbd4), each of the five scenarios ran twice with `--faults 110`. All ten runs passed: 1,424 faults, 149 schema and rule changes, 25,371 states, none wrong, and a slowest convergence of 24.8 s.

On 52241d7, after the [trigger lock](trigger-lock.md) fix, eight runs with `--faults 110`, four at a time on each 8-core machine, all passed:

| Scenario | PostgreSQL | Faults | Schema and rule changes | States checked, none wrong | Slowest convergence |
|---|---|---|---|---|---|
| `wholesale` | 15 | 111 | 16 | 1,895 | 56.5 s |
| `depots` | 15 | 112 | 27 | 1,265 | 16.5 s |
| `clinics` | 15 | 110 | 23 | 1,566 | 46.9 s |
| `freight` | 15 | 112 | 21 | 2,190 | 25.8 s |
| `factories` | 15 | 110 | 23 | 1,400 | 24.6 s |
| `depots` | 18 | 111 | 27 | 1,378 | 17.9 s |
| `clinics` | 18 | 111 | 19 | 2,149 | 29.5 s |
| `factories` | 18 | 112 | 24 | 1,551 | 22.1 s |

Two came close to the limit of 60 s. In both, all three relays had just been restarted, and on the overloaded machine the first
took 17 to 26 s of that time to listen. Each seed was then run alone on a machine, and converged within 8.0 and 7.7 s.

On 42201e5 the same eight runs, two at a time on each machine, passed again: 1,274 faults, 121 schema and rule changes, 24,705 states,
none wrong, and a slowest convergence of 10.2 s. So did four on 851bf39, with 590 faults, 58 changes, 12,118 states and 22.2 s.

## What the tests found

No wrong row. The rule against unexplained warnings found three wrong reports, all fixed:

- A relay that lost the race for a horizon number, in an attempt slower than 3 s, reported capture as blocked with a duplicate key error.
- A table copy that lost a race with DDL did the same, although it needs no operator.
- On a full disk, the message named the file but not the system's error.
