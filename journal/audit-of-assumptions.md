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

## Third review: against the vendors' text

A third model read the code that speaks to a database beside the current development sources of PostgreSQL (with its manual),
SQLite, pgjdbc and sqlite-jdbc. SQLite's manual is not in its repository, so only its source was read. Each fix has a test that
failed before it on a real database, except the driver version.

| Assumption | Source | What happened | Fix |
|---|---|---|---|
| A declared foreign key is enforced. | `pg_trigger`, by experiment | A `NOT ENFORCED` key (PostgreSQL 18) in a table that the user made let an office commit an orphan. | The office checks a key whose triggers do not fire. |
| A rewrite changes the table's file node. | `mvcc.sgml`, `copy.sgml` | A partitioned office table has none, so an open reader found it empty after a retype. | Each partition is reloaded. |
| A statement affects only the table that it names. | By experiment | A reconciliation included the rows of a local inheritance child. | Deliveries fail and name the child. |
| `COPY` equals `INSERT`. | `copy.sgml` | It invokes no rule, so chunks of 512 rows or more skipped local rules. | `INSERT` for such tables |
| An update that changes no key queues no check. | `ri_triggers.c` | It does for a row of the same transaction. Excluding three columns under a local view failed for good with "pending trigger events". | The checks run after each cleared column. |
| `ALTER … TYPE` keeps dependent objects. | `tablecmds.c` | A local trigger that names the column stopped deliveries. So did a view, which the error did not name. | Triggers are recreated, and other objects are named. |
| Constraints with the office's prefix can be dropped. | By experiment | PostgreSQL 18 names a key's per-partition copies after it, so every migration failed. | They are skipped. |
| DDL may lock tables one by one. | `proc.c`: one deadlock check per wait | PostgreSQL aborted a reader of two altered tables. | All locks are taken first, and released before any check. |
| `synchronous_commit` keeps its value. | By experiment | A reload of the configuration turned it off in the office's session. | Both ends always set it. |
| A type's text reads back unchanged. | `xml.c` | Each output removes a leading line feed, so such a row differed in every audit. | The office reads `xml` through a cast. |
| `tcpKeepAlive` detects a lost server. | `ConnectionFactoryImpl` | It keeps the system's idle time. The office has no socket timeout, and its timer was at 7,200 s. | A socket factory sets 15 s. |
| Row-level security hides a table's values. | `aclchk.c` | `pg_read_all_data` reads TOAST tables, which held change records and exception lists. | [Both are stored in parts.](source-secrets.md) |
| SQLite folds case as Java does. | By experiment | It folds only ASCII. An office refused the tables `kir` and `kır`, which `init` accepts. | One folding function for both |
| SQLite accepts any declared type. | By experiment | A `STRICT` table rejected an added numeric column, which stopped deliveries. | It gets the type `ANY`. |
| Driver 3.51.3 suffices. | `parse.y` at each release | It lacks `DROP NOT NULL`. | The minimum is 3.53. |

Found right:

| Assumption | Source |
|---|---|
| Snapshots and records have 64-bit top-level ids, and a function sees its statement's snapshot. | `xid8funcs.c` |
| A row that moves between partitions is journaled once. | `trigger.c` |
| `LOCK` takes no snapshot, and every role can read `backend_xmin`. | `lock.sgml`, `pgstatfuncs.c` |
| Replica mode disables triggers, rules and foreign keys, and bulk mode tests for each. | `config.sgml` |
| Statements stay within the limits on parameters, result columns and identifiers. | `limits.sgml`, the driver's `Makefile` |
| `DEALLOCATE ALL` clears the driver's cache, and `text` never arrives in binary. | `QueryExecutorImpl`, `PgConnection` |
| A `NOOP` checkpoint takes no checkpoint lock, and only a complete checkpoint syncs the database file. | `wal.c` |
| `BEGIN` fixes the statement journal's storage, and `temp_store` may change afterwards if no temporary database is open. | `pager.c`, `pragma.c` |
| The transfer optimization needs a rowid key and no unique index. `defer_foreign_keys` defers `RESTRICT`. | `insert.c`, `fkey.c` |
| The driver copies bound text, and finalizes a statement after most errors. | `NativeDB.c`, `DB.java` |

Not fixed:

- **A `REPEATABLE READ` reader sees an added column in its old rows.** The catalog ignores snapshots (`mvcc.sgml`). The column now
  has its [initial value](definition-changes.md) there, as at the source, and NULL if it has none. Waiting for older snapshots is not
  enough, because a reader takes its snapshot before it waits for the migration's lock. Reloading every table with `COPY FREEZE`
  would work, but would block all readers for each added column.
- **A plain `pg_dump` by a member of `pg_read_all_data` fails.** A dump has whatever its role can read. Large objects, which that
  role may read in the development version (`aclchk.c`), are no alternative either.
- **`NativeStatement` calls package-private methods.** Their declarations last changed in 2016, apart from formatting. The
  driver's public path boxes every value. A driver without them fails when the office opens its database, before any row is written.
- **A hot standby cancels `pg_dump`** when it replays the `TRUNCATE` of a segment, even with `hot_standby_feedback`
  (`high-availability.sgml`; reproduced). The primary cannot see a standby's locks. The manual gives the remedies.
- By reading only: SQLite stores a `numeric` with a negative scale above 2^53 as the nearest double, which casts back to the
  source's value but prints differently. `jsonb` orders keys by their length in bytes, so its text can differ between a source and
  a PostgreSQL office with different encodings, and audits would then report the row each time.

### Changes made during that review

The same model then read initial values, catch-ups across conversions and rebuilds, shared scans, the journal's read-ahead,
the parallel conversion of images, the page size change and the detection of a deleted SQLite file.

| Assumption | Source | What happened | Fix |
|---|---|---|---|
| A recreated SQLite file starts clean. | By experiment, with two processes | A connection to the deleted file keeps its `-shm` file in use, and the new database then fails with an I/O error. | The office deletes that file first. |
| A literal stores what a bound value does. | `vdbemem.c` | The initial value 100000000 of a `double precision` column was read as an INTEGER. | The literal keeps its exponent. |
| A migration locks only the tables that it altered. | By experiment | Reloading all tables after an inconvertible retype deadlocked with a reader. | They are locked with the others. |

No fault was found, by reading, in these:

- A shared range and a view agree on each row that the office's batches did not change, also for an office created later.
- Each group of batches is checked for coverage after its query's snapshot, and no read outlives `readBatches`.
- A catch-up across a rebuild deletes only keys that the office had, and falls back to a comparison if its difference expires.
- The parallel conversion flushes its segments before it publishes their addresses.
- `pg_get_expr` without a relation takes no lock, and is not called for an expression with columns (`ruleutils.c`).

By test, 625 initial values, 600 of them random floats, read back equal from both office databases.
