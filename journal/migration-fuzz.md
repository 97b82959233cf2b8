# Fuzz test of schema and rule changes

## Problem

Offices [cross most definition changes without a comparison](definition-changes.md), so a wrong inference leaves a wrong value
until the next audit. The simulation has no real migration, rename or exception.

## Method

A seeded script, which is not in the repository, ran PostgreSQL 15, two relays, three SQLite offices and two PostgreSQL offices.
A seed has 20 rounds of one to eight random changes each, alone or in transactions with writes:

- columns of about 50 types, added with constant, volatile or generated values, dropped, retyped, renamed, swapped and excluded;
- rewrites, partitions with different missing values, enum labels, keys, foreign keys, tables, offices and rules;
- killed, stopped and paused relays and offices, restored SQLite files, and local triggers that refuse rows.

After each `wait`, it compared every value of every running office with plain SQL at the source, and searched the logs for repairs
and checksum errors. An office with a refusing trigger could differ in as many rows as it had exceptions, and had to be exact once
the trigger was dropped. Key changes, concurrent writers, paused relays and restored files were added in the later runs.

## Results

| Code | Finished seeds | Passed | Failed |
|---|---|---|---|
| 5119036 | 25 | 17 | 3 kept a dropped column's values, 3 lost parked rows, 2 on `bpchar` |
| 01149e6 and later, with [both fixes](definition-changes.md) | 30 | 28 | 1 on the text of a numeric key, 1 blocked office |

With its unfinished seeds, the second row covers 713 rounds, about 3,400 schema and rule changes, and 356 rebuilds with a store
comparison. A run between the two is omitted, because the script did not yet expect numeric keys without trailing zeros.

## Not changed

| Finding | Why it stays |
|---|---|
| A `bpchar` without a length loses its trailing spaces. | The values are equal in PostgreSQL, whose manual calls the type blank-trimmed, and a key needs one image for equal values. The script now expects it. |
| A PostgreSQL office keeps `147.00` when that column becomes the key, where a new load stores `147`. | It is the source's own text. The script now accepts it. |
| A trigger refused a row's deletion, so its parent was retained. A new foreign key gave that parent a reference outside the slice, and the office's deliveries failed. | The office can neither delete the row nor satisfy the key. It changes nothing, and `status` names the row. To continue, it would have to commit an orphan. |
