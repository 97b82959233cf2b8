# Statement triggers, packs and omitted values

## Problem

A row trigger costs a call, an `INSERT` and an index entry for each row. `COPY` took 6.1 times as long as without capture, `UPDATE` 3.9 times, and an
`UPDATE` that changed nothing 3.2 times. A counter beside a value of 16 kB wrote 90 times the WAL. Single-row writers kept 65 to 76% of their
throughput, and the aim was 80%.

## Row or statement triggers

PostgreSQL 15.18 on four cores of a shared host. Alternating throughput runs varied by a factor of two there, so all variants ran at once instead:
one table and 12 `pgbench` clients each, at a fixed total of 9,000 updates a second, without synchronous commit. The figure is the backends' CPU time
for each transaction above that of an uncaptured table, which took 160 to 194 µs. Caches are cold at that rate, so it is higher than in a loop.

| Variant | One row, µs | Ten rows, µs |
|---|---|---|
| An empty row trigger; an empty statement trigger | 25–32; 27 | |
| Row: one unguarded `INSERT`; the same without the journal's index | 86–89; 67–72 | |
| Row: the trigger of 0.3.0 | 105–142 | 340 |
| Row: fewest expressions, and the segment as a constant of the plan | 85–122 | 307 |
| Statement: one unguarded `INSERT` | 99–115 | |
| Statement: guarded, with two array variables | 144–170 | 222 |
| Statement: guarded, with two text variables and a constant segment | 114–148 | |
| Both kinds, each with a `WHEN` on the number of written rows | 137–140 | |
| Statement: the first complete version | 148–178 | |
| **Statement: as chosen**, in one run with 105 for 0.3.0 | 133 | |

- **No body reaches 80%.** The call and one bare `INSERT` already cost 86 of the 105 to 142 µs.
- The hybrid was expected to give the best of both. Each `WHEN` is parsed and planned again in every statement, which costs as much as it saves.
- In the complete version, a subquery that counted the rows cost 10 to 20 µs, reading the segment's sequence 14 to 20, and testing two settings 7 to 13.
  The length of the text now proves that a pack is complete, and one `concat` tests both settings.
- The sequence stays. A constant segment would need every rotation to invalidate all plans, and the sequence's lock has a second job: it refreshes the
  writer's cached enum labels. `ObsoleteRecordTest` failed when the read was moved after the formatting.

Statement triggers were chosen although one row costs about a tenth more CPU: they break even at two or three rows, and the peak load averages ten.
Choosing for each table from its traffic was rejected. It would lock busy tables at their busiest time, and a table with both kinds of traffic would get
the wrong trigger for its first load of each night.

## What transition tables get wrong

| Case | Handling |
|---|---|
| Before 15.16, 16.12, 17.8 and 18.2, a `MERGE` loses its rows if a cascade or a `WITH` clause writes the same table. Reproduced on 18.1. | Those servers keep row triggers. |
| They do not show a row's partition, and a cloned row trigger cannot be suppressed for the statements that name a partition. | Partitioned tables keep row triggers, and gain only the omission of unchanged rows. |
| A logical subscriber fires no statement trigger. | The row trigger is enabled for replica sessions, and the others for the rest, so no condition is evaluated. |
| They include the rows of inheritance children, which can come and go between two horizons. | The trigger tests for children when it is planned. |
| A statement on a parent does not fire the child's statement triggers. | Relays detect a parent, or its trace in `pg_attribute`. One combination escapes, and is a known issue. |

The test for children would cost about 20 µs in each statement. `CASE WHEN false THEN OLD END` folds to a null constant of the table's row type, so an
immutable polymorphic function learns the table while the planner evaluates it, and the plan is invalidated with the table. That needs no function for
each table, which a dump of one table would refer to and a restore might lack. A disabled row trigger with a transition table would prevent a parent
outright, but it would also make `ATTACH PARTITION` fail.

## Packs

A statement of more than 255 rows or 32 kB goes through cursors, in chunks, so that an error in formatting a row is caught without a subtransaction id.
Packs of 7 kB stay in their page, so relays can still divide a large read by pages, and row-level security still covers them.

The plan was to journal only the key of the old row. That needs the order of a row's versions, which records lack: an application's trigger can update
the row again first, and transition tables have no `ctid`. With lz4, the old row costs about 15 bytes of WAL.

`tools/benchmark bulk statements --rows 500000`, three rounds on a host whose disk and processors were busy, with Debian's build:

| Statement | Time against no capture | WAL |
|---|---|---|
| `COPY` | 1.62, 1.86, 1.99 | 1.13 |
| `UPDATE` | 1.53, 1.66, 1.82 | 1.09 |
| `UPDATE` that changes nothing | 1.36, 1.90, 1.91 | 1.00 |
| `DELETE` | 1.80, 2.16, 3.26 | 1.07 |

## Unchanged large values

| Option | Judgement |
|---|---|
| `UPDATE OF` or a `WHEN` that names columns | It makes `DROP COLUMN` and `ALTER TYPE` fail. |
| A generated function for each table | Fastest, but dumps would refer to it, and a table that gains large values would need its lock. |
| A static query with 32 positional columns | Every writer would compile 12 kB more of each update function. |
| A query that is generated when the trigger is planned, and executed dynamically | Chosen. It is planned in each statement, but only for tables whose TOAST data is four times their heap. |

An omitted value is NULL in both rows. That needs no column names or mask: a value that really is NULL in both is unchanged too. Whole images no longer
cancel, but each column does, so the reduction still needs no order. Counts needed 32 bits for that, because a cycle of partial and whole records
leaves the same image unbalanced once for each turn.

Before PostgreSQL 17, no function shows that two TOAST pointers are equal, so both values are read and compared. Excluded columns are treated like any
other. Omitting them always would need a trigger change before each rule change that includes one, and a proof that no rename has moved the name.

The WAL of a single-row update fell from 90 times that of an uncaptured one to 1.5 to 2.2 times.
