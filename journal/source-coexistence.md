# Sharing the source with its other users

## Problem

Release 0.1.0 harmed ordinary set-ups. Rotation replaced the trigger functions, which fired event triggers and changed schema dumps.
Session settings leaked through a transaction-mode pooler. With a synchronous standby down, each timeout left a backend waiting. And its
schema had no migration.

## One set of scripts

Numbered migration scripts would define each object twice. Instead the creation scripts are idempotent, and `init` runs them in one
transaction whenever the stored version is not the current one. That also completes the empty tables of a schema-only dump. A
source of 0.1.0 was migrated, and its schema given to another role, under 200 writes a second: none of 7,912 failed.

## Rotation without DDL

| Option | Result |
|---|---|
| Read `journal_state` in the trigger | Not built. It costs a query per row, and a serializable writer would conflict with rotation. |
| Derive the segment from the clock or the transaction id | Not built. Writers would return to a segment before it is reclaimed. |
| Fold an `IMMUTABLE` function into the plan, and invalidate plans by `TRUNCATE` | Not built. It should cost nothing per row, but rests on a false declaration. |
| Read a sequence | Chosen. A stale or reset value only selects another segment. |

Backend CPU time for inserts into a captured table of three columns, on PostgreSQL 15, in four alternating runs at a load average of 48 on 8 cores:

| | Segment in the function body | Sequence |
|---|---|---|
| Per row of one statement of 200,000, µs | 11.9, 9.8, 9.4, 13.5 | 11.0, 10.6, 10.6, 12.7 |
| Per transaction of one row, µs | 22.0, 23.6, 26.8, 25.4 | 27.2, 26.4, 33.4, 23.2 |

The cost per row is below this noise, and a transaction costs about 3 µs more. The read locks the sequence's buffer briefly, as
`nextval` does. Contention among many writers was not measured.

## A standby that is down

A backend that waits for a standby keeps its locks and ignores a closed socket.

- Terminating it would make its horizon visible although no standby has it. A failover could then leave offices ahead of the source.
- Waiting without a timeout would keep a relay on a frozen server.

So leases, published state, rotation and trigger DDL commit locally, and the next horizon's commit waits for their WAL too. Horizons exclude
one another through their key, so at most one waits for the standby. Later attempts wait for its lock, where
`client_connection_check_interval` ends them once the client has gone.

## Poolers

Setting a marker and reading it back would itself leak. A process id at login that differs from `pg_backend_pid()` reveals a pooler, but not
its mode. Two connections that alternately ask for their process id reveal the mode, and change nothing. `status` needs no probe: its settings are made in a
transaction that it never commits. `plan` is refused, because its lock watchdog needs a session lock.

## Who may execute the trigger functions

They were public because creating a partition needs `EXECUTE`, on the wrong guess that no other role has `USAGE` on the schema: `pg_read_all_data` has.
A check inside the function would cost a look-up per row. The grant now goes to the owners of captured partitioned tables only. The price is that a
new owner cannot create a partition until a relay or `init` has seen the change.
