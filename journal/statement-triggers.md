# Statement triggers, packs and omitted values

## Problem

A row trigger costs a call, an `INSERT` and an index entry for each row. `COPY` took 6.1 times as long as without capture, `UPDATE` 3.9 times, and an
`UPDATE` that changed nothing 3.2 times. A counter beside a value of 16 kB wrote 90 times the WAL. Single-row writers kept 65 to 76% of their
throughput, and the aim was 80%.

The first design gave statement triggers to every table that could have them. They are now an option for each table;
[the last sections](#why-they-are-not-the-default) say why.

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
| **Statement: as built**, in one run with 105 for 0.3.0 | 133 | |

- **No body reaches 80%.** The call and one bare `INSERT` already cost 86 of the 105 to 142 µs.
- The hybrid was expected to give the best of both. Each `WHEN` is parsed and planned again in every statement, which costs as much as it saves.
- In the complete version, a subquery that counted the rows cost 10 to 20 µs, reading the segment's sequence 14 to 20, and testing two settings 7 to 13.
  The length of the text now proves that a pack is complete, and one `concat` tests both settings.
- The sequence stays. A constant segment would need every rotation to invalidate all plans, and the sequence's lock has a second job: it refreshes the
  writer's cached enum labels. `ObsoleteRecordTest` failed when the read was moved after the formatting.

Statement triggers were first chosen for all tables, although one row costs about a tenth more CPU: they break even at two or three rows, and the peak load averages ten.
Choosing for each table from its traffic was rejected. It would lock busy tables at their busiest time, and a table with both kinds of traffic would get
the wrong trigger for its first load of each night.

## What transition tables get wrong

| Case | Handling |
|---|---|
| Before 15.16, 16.12, 17.8 and 18.2, a `MERGE` loses its rows if a cascade or a `WITH` clause writes the same table. Reproduced on 18.1. | Those servers keep row triggers. |
| They do not show a row's partition, and a cloned row trigger cannot be suppressed for the statements that name a partition. | Partitioned tables keep row triggers, and gain only the omission of unchanged rows. |
| A logical subscriber fires no statement trigger. | A row trigger is enabled for replica sessions, so that other sessions evaluate no condition. |
| They include the rows of inheritance children, which can come and go between two horizons. | The trigger tests for children when it is planned. |
| A statement on a parent does not fire the child's statement triggers. | A guard trigger makes PostgreSQL refuse the parent. |

The test for children would cost about 20 µs in each statement. `CASE WHEN false THEN OLD END` folds to a null constant of the table's row type, so an
immutable polymorphic function learns the table while the planner evaluates it, and the plan is invalidated with the table. That needs no function for
each table, which a dump of one table would refer to and a restore might lack.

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

## Why they are not the default

A tester (a model) and a reading of `trigger.c` found four things that the row trigger of 0.3.0 handled and the first design did not.
`UnusualWriterTest` has them all, and each of its cases failed on 31892bc5, the last commit with that design as the default.

| Regression | Cause in PostgreSQL | Can a trigger prevent it? |
|---|---|---|
| A statement that switches to the replica role loses its earlier rows. | `TriggerEnabled` tests the role when an event is queued: for each row, and once more at the statement's end. | Yes |
| A write through a short-lived parent is missed. | Only the named table's statement triggers fire. A parent without columns leaves no trace in the child's catalog rows. | Only by refusing the parent |
| A write to a new foreign child fails. | The executor refuses a foreign row once the named table has a trigger with a transition table, enabled or not. | No |
| A low `temp_file_limit` fails the writer. | `MakeTransitionCaptureState` sizes the tuple stores before any trigger runs, and they spill inside the writer's statement. | No |

The wrong guess was that each difference could be detected afterwards and repaired by a copy. Two of them fail the writer before any code of ours runs.

| Option | Judgement |
|---|---|
| Row triggers only where a foreign-data wrapper or a `temp_file_limit` exists | A session can create either just before its statement. Single rows would stay a quarter dearer than in 0.3.0. |
| A row trigger that buffers its text in a setting, and writes packs | Not built. Writers can read, forge and reset a setting. An empty row trigger alone made `COPY` 1.3 to 2 times as slow. |
| A `WHEN` that skips the rows of a large statement, which are then read from the heap | Not built. It needs the same writable state, and the old version of a concurrently updated row is not in the statement's snapshot. |
| Row triggers only | It gives up a factor of two to three for nightly loads. |
| **Row triggers by default, and statement triggers where the rules name a table** | Chosen. The operator accepts PostgreSQL's three errors for that table, and nothing is lost silently. |

Under the option, the statement triggers always fire. The replica row trigger cannot tell a subscriber's row, which no statement trigger sees, from one
of a statement. So it marks its record as doubtful, and the relay looks the key up. A guard, which is a row trigger with a transition table and
`WHEN (false)`, makes PostgreSQL refuse a parent. That removed the search for a parent's trace, and the copy that it caused after a harmless `ALTER`.

## Tuning the row trigger

The same method as above, with 141 to 175 µs for an uncaptured update. Each figure is a difference to the trigger of 0.3.0 in the same run, which
cost 89 to 117 µs. There were two or three runs for each.

| Variant | µs |
|---|---|
| With tests for an unchanged row, a large row and the argument, and the segment chosen in two more steps | 0 to +5 |
| **The size of the old row only, and the length tested together with the segment** (chosen) | −2 to −7 |
| A segment that is a constant of the plan, against the sequence | 0 to −8 more |
| No subtransaction | No difference |
| No test of the writer's settings | −6 to −14 more |
| Formatting inside the `INSERT`, with a constant segment and no subtransaction | −20 to −25 |
| One unguarded `INSERT` | −30 to −42 |
| An empty trigger | −69 to −95 |

Keeping 80% of the throughput leaves 40 µs for capture. The empty trigger takes 20 to 26 of them, and with one unguarded `INSERT` it takes 59 to 76, which keeps
68 to 71%. Formatting inside the `INSERT` was rejected: a `numeric` of 8 bytes can have 131,072 digits, so the row's size does not bound its text.

The row trigger omits large values with the same generated query, over two parameters. Its plan has no transition table to be invalidated with. An immutable
function therefore returns the table's object id, and PostgreSQL records a constant of that type as a dependency.

The first version ran the query for every row above 2 kB, which was a regression for wide rows. In µs of CPU for each row of a bulk update:

| Text columns | 0.3.0 | Always above 2 kB | Only if the row is three times as long as the query |
|---|---|---|---|
| One of 16 kB | 314–444 | 200 | 186 |
| 40 of 64 bytes | 166–176 | 1,401 | 142 |
| 60 of 32 bytes and one of 16 kB | 430–488 | 2,593 | 457, and nothing is omitted |

Nulling columns by name with `jsonb_populate_record` needs no planning. It was rejected, because a stale name could run a domain's check as the trigger's owner.

## What stands in the way

[performance.md](../docs/performance.md#what-capture-costs-writers) has the final figures.

- **Bulk writes with the row trigger.** An uncaptured `COPY` took 1.6 to 2.1 µs of CPU for each row, and 9.5 to 13.2 µs with a trigger of one unguarded `INSERT`.
  No body of a row trigger comes near 1.4 times.
- **A counter beside a large value.** The trigger must read and compare the value, which the uncaptured update never touches, and plan a query. That is about
  190 µs for each row, at least as much as a whole uncaptured transaction.
- **Excluded columns** are still journaled when they change, for the reason under [Unchanged large values](#unchanged-large-values).
