# Unique values that move, and retries of many conflicts

## Problem

- Under `NOT NULL`, `UNIQUE` and a narrow `CHECK`, two swapped values stayed parked, because no temporary value was accepted.
- A chain of n updates behind one conflict in a local index took n attempts of n rows. Shifting 100,000 values took 73 s in PostgreSQL with no local constraint at all, since each conflict cost its own savepoint and round trips.
- Each retry tried all conflicts in one transaction. With 100,000, that blocked deliveries for 17 to 150 s.
- A refused row with a parked parent became held in one step of a retry and parked in the next, so every retry committed twice.

## Decision

Hashes of each change's old and new index values predict which change waits for which. Updates are written in that order, so a chain needs no temporary value. A cycle gets temporary values. If none passes, SQLite suspends its checks, and PostgreSQL deletes and inserts the cycle in one statement, which non-deferrable foreign keys accept. PostgreSQL's server-side probe now reports conflicts too.

Up to 1,024 exceptions are retried in one transaction. More are retried alone, 1,024 per step, and only predicted cycles and released chains as groups.

Asking the database for the row that holds a value would be exact, but it needs each index's expressions, collations and predicate evaluated on a row that is not stored.

## Measurements

One run with 100,000 rows, on 8 cores with a load average of 53 to 75 from other work. The problem's figures are from other runs.

| | SQLite | PostgreSQL |
|---|---|---|
| Shift every value by one | 13 s | 29 s |
| The delivery that parks every row | 27 s | 66 s |
| A retry step, median and longest | 82 and 328 ms | 157 and 290 ms |
| A whole retry of 100 steps | 10 s | 16 s |

## Wrong guesses

- The chain stayed quadratic in PostgreSQL: its catalog version ignored `CREATE UNIQUE INDEX`, so nothing was predicted.
- One plan per retry was not enough. A random test found two cases in 40 seeds in which a failure revealed a new conflict or cycle, so a retry plans again until it finds no new group.

## Limits

A cycle is one step, however long. With more than 1,024 exceptions, a retry misses a cycle that the hashes do not predict, as under an exclusion constraint.

## On a running cluster

One run on an idle 8-core machine, with 100,000 rows under a local unique index, timed until a later change was visible:

| | SQLite | PostgreSQL |
|---|---|---|
| Every value is shifted by one | 1.4 s | 21.7 s |
| The delivery that parks 100,000 duplicates | 22.8 s | 36.7 s |
| The slowest of 362 other changes in the next 70 s of retries | 0.14 s | 0.36 s |
