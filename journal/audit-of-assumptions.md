# Audit of assumptions

A model with no prior knowledge of the code read capture, the rules compiler, the ledger, delivery, authentication and the office's
dialects against the behaviour of PostgreSQL, SQLite and their drivers, and reread the manual's caveats. Timings are from a
heavily loaded shared machine.

## Found and fixed

| Assumption | What happened | Fix |
|---|---|---|
| A copy may lock tables as `pg_dump` does. | The first step of a migration starts a rebuild. The second step then waits for the whole copy, and the table's writers queue behind it. | A watchdog in the source; a copy of one table locks no other. |
| Only a row above 1 GB of text fails in the trigger. | Both images share a tuple, and hex doubles a `bytea`. Updating an integer beside a 270 MB value failed with `invalid memory alloc request size 1080000099`. | The trigger writes a record with no image, and relays copy the table. Writes of 270 and 540 MB values then succeeded. |
| The server can send every record. | The byte 0x81 in a `SQL_ASCII` or `WIN1252` source failed the journal's COPY for good, even after the row was corrected. | The relay rebuilds, and names the table while the row is wrong. |
| A pause is short. | With invalid rules no horizon advanced, so the journal grew without limit. | After one retention, an unreachable horizon replaces the others, and relays rebuild once the rules fit. |
| A trigger reads the current catalog. | A query on `pg_attrdef` uses the writer's snapshot, so a `REPEATABLE READ` writer could journal a virtual column's old expression (PostgreSQL 18). Found by reading. | The trigger compares with the current catalog, and otherwise writes no image. |
| An office can store any row that a frame can carry. | A 63 MiB `bytea` ended a PostgreSQL office with `OutOfMemoryError`. Nothing named a row above the frame limit. | A limit of 128 MiB that `status` reports with table and key, and a heap that may grow to 3 GiB. |
| 1,000 stored rows fit in memory. | 1,000 rows of 100 kB exhausted a 64 MiB heap in a PostgreSQL audit, and in checked deletes on both databases. | Batch sizes follow the observed row size. The same run then passed. |
| An office can store the label of a refused row. | A `LATIN1` office failed every delivery after one key outside that encoding. | Labels and reasons are escaped there. |
| A lookup by key cannot fail. | The delete of a key that the local type cannot hold stayed parked for good. | Such a row is absent. |
| Only output settings affect values at an office. | `array_nulls = off` and `xmloption = document` change how input is read. | The session sets both. |
| `verify` without `--repair` changes nothing. | Every audit starts a repair. | The message and the manual say so. A test covers a difference at an office and at a relay. |

## Choices

**Locks.** A watchdog thread in the relay does nothing for a paused relay. A lock per page range would still have to
restart after `TRUNCATE`. So a `DO` loop in a second session ends the read once DDL has waited 250 ms. With a fixed limit,
a `TRUNCATE` each minute would prevent a longer rebuild for ever. The limit therefore doubles while the definition stays the
same, and the steps of a migration reset it.

**The trigger's exception block.** A prototype added 4 to 16 µs of server CPU to a single-row transaction (five alternating
runs of 20,000; median 7 µs) and nothing to a 50,000-row update. The `INSERT` is outside the block, because a
subtransaction that writes takes a transaction id. Guarding only tables with `bytea` would be free for most tables, but
would leave writes of large `text` and `jsonb` failing.

## Checked and found right

By test: two `SERIALIZABLE` writers do not conflict through the journal, since no serializable transaction reads it.

By reading:

- Records carry the 64-bit top-level transaction id, so subtransactions, prepared transactions and wraparound need no
  special case. Freezing keeps the `xmin` that the catalog checksum reads.
- The synchronous commit of a horizon also flushes the asynchronous commits in its snapshot.
- The trigger function without a `search_path` qualifies every function, operator and type.
- Copies lock before their snapshot, and journal reads check coverage after theirs.
- Office casts have no type modifier, so they cannot truncate. Row statements stay within both databases' parameter limits.
- The office checkpoints on a second connection, which exposes SQLite's WAL-reset bug up to 3.51.2. The bundled driver is
  3.54.1.0.

## Open

- Under frequent DDL that leaves the definition unchanged, one statement eventually waits for most of a copy.
- Untranslatable text in an excluded column costs a rebuild for each write.
- Batch sizes were estimates, and a row above 128 MiB stopped its offices. Both were [fixed later](large-rows.md).
- `money` is formatted under `lc_monetary = C`, so SQLite shows two decimals whatever the source's currency has.
- Renaming an object changes the text of a `regclass` or `regrole` value with no record. `init` now refuses such a column or array. It was later extended to domains, ranges and composite types that contain one, at any depth.
- The store, the closure, the office's migrations and most commands were not read.

## Second review: speed work, and definition changes without a rebuild

Another model with no prior knowledge read the code that followed: definition changes, reconciliation, row stubs, both office
dialects, load permits, the source's state tables and row-level security, journal reads, and the parallel store and closure.
It also reread the manual's new caveats.

| Assumption | What happened | Fix |
|---|---|---|
| A bound table's column types are current. | Binary COPY names no types. After a local `ALTER COLUMN` from `bigint` to `double precision`, a running PostgreSQL office stored 7 as 3.5e-323 in 1,000 rows. | One query before each binary COPY locks the table and checks its types. Otherwise the chunk is sent as text. |
| Only constraints make a binding obsolete. | After a local change to `numeric(10,0)`, a running PostgreSQL office stored 1.25 as 1 instead of parking it. | The catalog version includes the file nodes of the replicated tables. Its cost was not measured. |
| A load's row limits are final once its rows are indexed. | A dangling reference adds an id to the parent's table. With an empty parent table the build never ended, and with 2,048 rows it failed. The simulation hung on it. | The arrays are reserved again. |
| Equal virtual expressions mean equal values (PostgreSQL 18). | After `SET EXPRESSION`, an insert and the reverse `SET EXPRESSION` between two horizons, the relay kept 30 where the source had 20. | The fingerprint has the expression's object id, which each change replaces. |
| A migration is followed by a comparison. | A rename no longer is. A table or column dropped in a PostgreSQL office came back empty, and no audit was requested. | Restoring an object of unchanged layout requests one. |
| A stalled permit holder delays others for 10 s at most. | Each new waiter restarted the timeout of the others. Another user's lock file was also used (found by reading). | Only a successful wait restarts it, and a file of another owner is ignored. |
| Transfers take turns at the large-row budget. | A holder released and reserved in one call, while others polled every 20 ms, so long transfers could starve a live delivery. Found by reading. | Requests are granted in order. |
| An embedding application keeps the declared SQLite driver. | Dependency management can substitute one with the WAL-reset bug, and only the manual warned against that. Found by reading. | A version below 3.51.3 is refused. |
| The protocol is unchanged. | InventoryRequest had a new field under version 1. | Version 2. |

The closure's property test has tables too small to reach any parallel path. With every threshold temporarily lowered (one
row per thread, tasks of 2 to 13 rows), 1,000 further seeds passed.

Found right by reading: an office whose position lies inside a jump over two cancelling changes is reconciled, because the
log records the gap; sessions of an old schema cannot read a later batch; the owner of the trigger functions bypasses the
journal's row-level security; a stub is always alone in its chunk; no `NativeStatement` outlives one call.

Open:

- After `init`, `pg_dump` by a role with only `pg_read_all_data` fails without `--enable-row-security`. `init` names such roles.
- Slow links that hold the whole large-row budget still delay other offices' large rows, for one row each.
- A permit holder keeps its permit while it waits for chunks.
