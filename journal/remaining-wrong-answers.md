# Wrong answers that stay, and why no fix exists

Each case below has a twin in which the present behaviour is required, and nothing that a relay, an office or the source can observe differs between the two. Where more stored state would tell them apart, the section says so.

## After a restore or failover

### A restore loses a pause that no relay saw

The pause is one committed row of the source. With no relay running, no other node has it. After the restore, the source and every relay are byte for byte what
they would be had the command never run, and in that twin the office must receive deliveries.

| Option | Why not |
|---|---|
| `pause` fails while no relay runs | Pausing before the relays return is the safe order after a mistake, and it works unless the source is then restored. The command prints that it must be repeated in that case. |
| The command keeps a copy on the operator's machine | No relay can read it, and the next command may run elsewhere. |
| `accept-history` pauses every office | A restore that loses only the pause needs no `accept-history`, as in the test. Every other restore would stop the fleet for a second command. |

The test is `RestoredPauseTest.restoreLosesPauseThatNoRelaySaw`.

### A restore of some tables is delivered like a migration

`pg_restore --clean` of one table drops it, creates it and copies rows into it. A nightly reload runs the same statements, and can leave the same catalog and the same rows. The
schema `slicerelay` is untouched, so the source's history is unbroken too. The reload must be delivered without a command, and so the restore is.

| Option | Why not |
|---|---|
| Recognize the session of `pg_restore` | Built in 0.3.0, and [removed](restore-or-migration.md): `psql` runs the same script, and reloads use `pg_restore` too. |
| Wait whenever a table is created again | Every such reload would stop its offices until an operator arrives. |
| Wait if the rows are older than those delivered | A row has no age. A reload that corrects a mistake also returns earlier values. |

The offices do equal the source afterwards: what they lose, head office has lost. `max_removal_percent` stops a restore that removes many rows. The test is
`RestoreDetectionTest.restoreThatLeavesTheOfficesTableNeedsAcceptance`.

### A writable former primary keeps feeding its offices

A promotion sends nothing to the former primary. A relay that reaches only that server observes the same if the standby has crashed, or was promoted as a test copy, and it
must deliver in both cases.

| Option | Why not |
|---|---|
| Prefer the higher timeline | It would move offices to a test copy, and rewind them without a command. |
| Stop when a standby disconnects | Each failure of a standby would stop the fleet. A synchronous standby already gives that to those who choose it. |
| Follow the majority of relays | It says nothing about where the applications write. |

Only the operator knows which server counts, and `accept-history` states it. The test is `SplitBrainTest.writableFormerPrimaryFeedsItsOffices`.

## After a change of keys or columns

### Rows that are equal while a rewrite exchanges their keys

A relay [sums the rows and the records](row-identity.md#rewrites) around a rewrite. If the rows whose keys it exchanges are equal in all other columns at that moment,
the sum is empty, as it is for a plain `ALTER … TYPE bigint`. Waiting in both cases would make that ordinary migration need a command whenever two rows are equal,
as in every link table. The delivery does not differ either, so local values stay with their keys.

### A retained child without its foreign key can get another parent

While the foreign key is absent, the child's column is an ordinary value. The source may renumber it with the parents, or keep it as a record of the old number. The
retained row has left the slice, so the office may not learn which. When a foreign key arrives later, its twin is the usual `DROP CONSTRAINT` and `ADD CONSTRAINT`
around a migration, after which the retained row must keep its parent.

| Option | Why not |
|---|---|
| Clear the references of retained rows under every new foreign key | It detaches them in the twin. |
| Remember each dropped foreign key, and go on following the parent's keys | It gives the row a value that it never had if the column has another meaning by then. Clearing only the values that collide would be safe. That needs a stored list of former foreign keys that follows later migrations, and is not built. |

If the foreign key disappears in the delivery that renumbers, the office does clear and save such a value. The tests are in `DroppedReferenceTest`.

### A row that an office cannot delete stays without its parent under a new foreign key

The row has left the slice, and only a local child keeps it. Sending its parent would give the office a row that the rules withhold. Deleting it would lose local data, and
clearing the column would fail for a key or a local `CHECK`. So it stays, and `status` and `verify` name it.

### A new foreign key on a delivered column has no parents until init

The parents are in a table that no `init` has approved. Delivering them would let any `ALTER TABLE` publish a table, such as the staff's. Withdrawing the column would
break the applications that already read it. The delivered values are exact meanwhile, and the office does not get the constraint.

### A REPEATABLE READ transaction that spans a migration sees old rows under the new schema

PostgreSQL reads its catalog with the latest snapshot, and rows with the transaction's. Any `ALTER TABLE … ADD COLUMN` with an `UPDATE` has this effect, at the source too. A
transaction that has not yet touched the table holds no lock on it, so the office could only wait for every older snapshot of the database. One forgotten session
would then stop deliveries, removals included.

### Local values do not follow a key that changed before the relay was built

A relay that copies the source sees one row under the new key, exactly as after a delete and an insert, and the journal no longer has the record. So no relay can fix this
alone. Waiting for a declaration would stop a returning office for every ordinary delete beside an insert.

**This one has a fix, which is not built:** relays could archive their key logs at the source, and a new relay could read them. Their batches have different bounds, so the
archive needs one writer for each range of horizons, and must survive a restore. Until then, the values stay saved under the old key.

## In SQLite's local indexes

### A new full-text index returns other rows for some seconds

The application creates and fills the index in its own connection, and can query it in the same transaction. The office runs no code there, and SQLite has no trigger on DDL. The
only way to be right at once is never to store a table in arrival order, which doubles the bytes that a move writes at every office.

### A migration leaves some full-text indexes stale

| Index | Why the office cannot rebuild it |
|---|---|
| It needs the application's tokenizer | That is native code in another process, so the office cannot even open the index. |
| It has no `content` table, and triggers fill it with expressions | After a drop, the expression names a column that is gone, and nothing says what it should become. Firing the triggers again for each row would also repeat their other effects, such as entries in a log. |

The office logs the name of each such index.

### An audit can overlook a damaged SQLite index

An application may override `lower` or a collation, or run a SQLite whose `round` differs. Its intact index then has other entries than the office computes, which is byte
for byte what a damaged entry looks like. `DamagedFileTest.comparisonAcceptsAnIndexThatTheApplicationComputesDifferently` is that twin. An audit does check the pages of such an
index. Without such a predicate or collation, it also checks that the index has one entry for each row, with the right stored columns.
