# Protecting an office's database

## Adoption

An office pointed at an application's existing database reconciled its tables, which deleted the rows. The office learns the table names
only from a relay, but created its state tables and switched the file to WAL mode at start-up. Two ways to get "refused, with nothing
changed":

- Drop the state tables again on refusal. That leaves WAL mode on, and a kill in between leaves the tables.
- Open no write connection until the schema has been checked on a read connection. Chosen. It applies only to a database that has
  tables and no state, so every other start reports a locked or foreign database at once, as before.

`--adopt` covers the first delivery only. It tends to stay in a unit file, where it must not let a later rule overwrite a local table.

## An unlinked WAL

SQLite checks that the database file has not moved, but not `-wal` or `-shm`. The office now compares all three inodes inside each
transaction and before each acknowledgement.

Stopping was the hard part: the last connection to close checkpoints, and deletes `-wal` by name, which by then is the application's new
WAL. The driver exposes neither `SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE` nor `SQLITE_FCNTL_PERSIST_WAL`. Leaking the connection would work only
outside an embedding application. Instead a read-only connection is closed last: `sqlite3WalClose` needs an exclusive lock, which a
read-only descriptor cannot take. The same connection keeps both files after an ordinary stop, which readers without write access to
the directory need.

## The WAL-reset race of SQLite before 3.51.3

An old checkpointer reads the wal-index header under the checkpoint lock, and does not notice a writer that restarts the WAL afterwards.
`walRestartLog` restarts only if the writer began with every frame checkpointed.

- Restart only through `wal_checkpoint(TRUNCATE)`, which holds the lock. Rejected: if a reader blocks it, nothing keeps the next
  transaction from restarting implicitly when that reader ends, and a truncated WAL makes each later sync write metadata.
- Take byte 121 of `-shm` from Java for exactly those transactions. Chosen. It costs one seek and one read for each transaction.

An application's own commits can still trigger the defect against its own checkpoints in another connection. That is outside our control.

## Erasure

`secure_delete` would not reach values that earlier deliveries freed, and pages that a local table has reused keep old bytes in their
gaps, so the file is rewritten by `VACUUM`. That renumbers rowids only in tables without any index (`xferOptimization`), so each of them
gets an empty partial index meanwhile. This is undocumented, and a test pins it. `sqlite_stat4` holds samples of indexed values, and is
emptied.

## Local writes at PostgreSQL offices

`NOTIFY` prevents `PREPARE TRANSACTION`. A sequence would be visible before the commit, so the audit could miss the write, and
`pg_stat_user_tables` cannot tell our writes from others. A row in an unlogged table is transactional and is in no publication. It is
polled at most once a second under load.

## Tests that lose unsynced writes

`LD_PRELOAD`, FUSE and `strace` all need more than a JDK. The test instead finds the VFS through the connection's first field and
replaces `xSync` with an upcall. Java's syncs report to the same model through `FileOperations`.
