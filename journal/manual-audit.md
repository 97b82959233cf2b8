# Audit of the manual's caveats

## Problem

A caveat can hide a bug. A model that wrote none of the product listed what the manual promises, reread each caveat and logged
warning, and tried the doubtful ones as a user: one PostgreSQL 15 source, a relay, a SQLite office and a PostgreSQL office.

| Promise | Checked by |
|---|---|
| P1 to P6, durable acknowledgements, one transaction for each rule or schema change, recovery without an operator | The [promise audit](promise-audit.md) |
| Excluded values are never sent | Both |
| Local tables, columns, indexes, constraints and triggers survive | These trials |
| Parked, held and retained rows are the only differences; `wait` and `verify` report the truth | These trials |
| `uninstall`, restores and a new installation work as described, and delete nothing else | These trials |
| Offices follow column and key changes, also while suspended | Two runs of 252 and 442 random steps, compared after each group of up to four. No difference. |

## Found and fixed

Each was reproduced with the command line first, and each code change has a test.

| Kind | What happened | Fix |
|---|---|---|
| Data loss | An office whose `--database` was the source deleted the other offices' rows from it. | A table with the source's object id and a capture trigger is refused. |
| Data loss | A new foreign key brought a table with the name of a local table. The office replaced the local rows. | Deliveries fail until that table is renamed or empty. |
| Data loss | Dropping a foreign key and adding it again erased the local column values of its parent table at every office. | A table that is no longer replicated keeps the rows that have local values. |
| Data loss | `uninstall` dropped a user's table in its schema, and a view that depended on it. | It names them and changes nothing. |
| Data loss | A relay deleted every unknown file in the subdirectory `ledger` of its data directory. | It deletes only segments. |
| Leak | Attaching a table as a partition ended its exclusions. A list under an inheritance parent had no effect on its children. | Both are refused, as is a list under a view. |
| Leak | After a table swap, renaming the replacement sent its excluded column. So did `init` with a renamed table's old name, once another table had it. | Delivery pauses, or `init` fails. |
| Leak | A dropped default that only one office's rows still held reached every office as an initial value. A caveat allowed that. | Only a current default, or a trivial value such as 0, is sent. |
| Wrong result | After a retype that cannot convert values, an open PostgreSQL transaction read NULL in a `NOT NULL` column. A caveat allowed that. | Every table is reloaded with `COPY FREEZE`, so the transaction sees the whole delivery. |
| Wrong result | A local trigger changed a replicated value, and no list reported it. | Rows of a table with a local trigger are read back, and parked if they differ. The cost was not measured. |
| Wrong result | `verify --repair` exited with 0 although that trigger had undone the repair. | It compares again. |
| Wrong result | After its SQLite file was deleted, a running office acknowledged deliveries into the unlinked file, and `wait` succeeded. | Each report checks the file's identity. A deleted file is loaded again. |
| Outage | SQLite dropped a table that a local view used. The next column rename then failed on that view. | A table with local objects stays. |
| Outage | Dropping a unique column that a local foreign key referenced broke that key in SQLite, and failed with an index's name in PostgreSQL. | The error names the key. A unique index that such a key needs stays. |
| Manual | Restoring a SQLite backup after a crash, as described, left the old WAL, which corrupted the backup. | The steps delete it. The office cannot detect this. |

## Judged and left

| Caveat | Why it stays |
|---|---|
| A column that is generated from an excluded one is sent. | Generated columns arrive with their values, and a masked copy is a legitimate use. |
| A PostgreSQL transaction that spans a migration sees an added column's initial value, and an empty added table. | It would see the same at the source. Hiding it would reload every table for each added column. |
| A local column's value is deleted with a row that leaves the slice. | Keeping the row would prevent every take-back from a table with a local default. |
| The first delivery deletes the rows of an existing table that are outside the slice. | That is how a copy of the source becomes an office. |
| A token stays valid when its office id is deleted and inserted again. | The office is the same by definition. The manual now says to revoke first. |

## Second reading

The manual was reorganized by task, and each caveat was read again. Three were fixed:

| What happened | Fix |
|---|---|
| A local foreign key referenced a column that the source replaced by a copy. Every delivery failed. | The referenced values move to a local column. A rename would have been cheaper, but views would have followed it to a column of NULLs. |
| A local policy read a column that was widened. Every delivery failed. | The policy is created again in the same transaction. |
| An embedded office's listener never learned of rows that a retry applied, or that their parent's delivery released. | It is called with their tables. |

| Left | Why |
|---|---|
| A new source column or table has the name of a local one with data, and deliveries fail. | Renaming the local one would send the application's later writes to a replicated object, where an audit undoes them. The replicated one needs another local name instead. |
| A materialized view or generated column on a retyped column fails deliveries. | Creating it again would replace its stored contents. |
| Text with no UTF-8 form pauses every office. | The source cannot send the row, so parking it needs a separate read as bytes. |
| A restore of the source loses later pauses. | Relays would have to store them, as they do credential changes. |
