# Deciding office writes at the source

## Problem

Thousands of writes a second from 1,500 offices must each be applied once, in their device's order, and only where the rules permit, at no
more than 1.5 times the source CPU of ordinary clients. Relays are stateless and may race or lag. No earlier code existed, so the options below
were compared by reasoning, and only the chosen design was built and measured.

## Receipts

| Option | Outcome |
|---|---|
| One captured table for 90 days | 4,000 writes a second are 31 billion rows in every relay's store. Rejected. |
| Receipts that expire after a minute | An office that disconnects after sending gets the rows without the receipt, and its merged view shows the write twice. Rejected. |
| A ring of receipts for each device, without acknowledgements | A backlog needs a window of over 2,000 writes, which is 40 million rows or more for 20,000 offices. Rejected. |
| An answer in the session | The office could not tell whether a delivery includes the write without delaying the delivery. Rejected. |
| **An uncaptured log, and captured receipts that the device acknowledges** | A duplicate gets a new receipt from the log, so an early deletion only costs a repeated upload. |

Receipts are keyed by a random nonce of the outbox row. With `write_id` as the key, a restored till that reuses an id would show the earlier
sale's receipt as its own. Their numbers are times, because a restore rewinds a sequence.

## Execution

pgjdbc pipelines a batch of one statement only. A string of several statements is prepared by its whole text, so each mixture of writes would be
prepared anew, and an error loses the results before it. One generic PL/pgSQL function therefore runs `EXECUTE` on statements that are prepared
in SQL, with one exception block for each write. In a profile of a backlog, the parser's own function had 1% of the backend's samples and
PL/pgSQL 4%, with the capture triggers. No function had more than 7%, so generating a function for each statement would gain little.

A transaction has at most 56 writes. PostgreSQL caches 64 subtransactions for each backend, and beyond that every snapshot consults `pg_subtrans`.

## Permissions

The relay's store answers in a microsecond, but it lags, and takes no lock. SQL is exact, but a test of whether a product is in a slice can
visit all its order lines. So updates and deletes are always tested in SQL, under `FOR SHARE`. An insert, which may rely on an earlier position
anyway, first asks the store.

The first plan asked the ledger about every reference that the store could not prove. That would compute a catch-up for each reference to a
row which the office had just inserted. The ledger is now asked only after the SQL check has failed, and its answer is cached for the position.
The failed attempt consumes a sequence value.

Two wrong guesses showed in a fault test with tills, of 11,594 writes under 55 faults:

- A row that the store had in the slice at the relay's head counted as proof, because the office could have had that position. Four inserts
  were then applied for a customer that qualified neither at the write's position nor at its commit. The proof now undoes the later batches.
- Only tables whose rows cannot be merely referenced had proofs of selection, and a relay that was behind answered that it could not tell. Of
  3,540 sales for a customer who was reassigned meanwhile, 1,083 were rejected, some also because of wiped relays. `SelectionLog` now covers
  `office_column` rules in the other tables, and a relay that is behind waits.


## Measurements

All ran on 16 shared cores of a machine whose load average was between 95 and 180, so wall times are pessimistic, and each process switch
costs more than usual. That favours batches over ordinary clients.

`WriteBenchmark 12000 3 10000` sends 12,000 row writes a second from 1,500 offices through three relays' write services, and alternates with
16 ordinary clients that run the same prepared statements. Both have capture triggers. It counts the CPU time of all server processes, with the
deletion of receipts, and without any relay reading the journal. A stub stands for the store's proofs.

| Write | Ordinary client, µs | Office write, µs | Ratio |
|---|---|---|---|
| An order, a line and a change of stock | 936, 972, 1,008 | 546, 510, 559 | 0.58, 0.52, 0.55 |
| One change of stock | 370, 454, 400 | 207, 240, 236 | 0.56, 0.53, 0.59 |

One office's backlog is decided by one backend at a time, because its writes are ordered.

| Backlog | Time | Source CPU |
|---|---|---|
| 30,000 sales of three rows, in the benchmark | 19.8 s | 14.3 s |
| 100,000 inserts, from the start of a SQLite office until none is pending | 44 s | not measured |
| 100,000 sales of three rows, likewise | 98 s | not measured |

The aim was 30 s for 100,000, and these runs miss it. The backend's own CPU time is 72% of the first row, so planning the next transaction
during the present one, or larger transactions, could gain 28% at most. The rest needs fewer index entries and triggers for each write: the
log, the receipt with its journal record, and `inserted_row` add three rows and seven index entries to a sale's three rows.

## A key that is reused within one batch

The ledger saw a delete and an insert of one key in one batch as an update, so an earlier position could prove a reference to another branch's new row.
[Rejecting every such pull](reject-foreign-pulls.patch) closes most of that, but also rejects an honest offline order whose customer has been reassigned, if the order stays in
the slice by its own office column. That case is far more common, so the patch was left out. A batch now records such a key, and the row counts as created in it.

The relay's own lag was [closed later](write-references.md#a-key-that-is-reused-while-the-relay-lags).

## Selections across restarts

`SelectionLog` first kept one period for each row in memory, and a thread read the batches twice a second. It started again at each restart and
migration, and a customer who had moved twice had no proof. In a fault run, 293 of about 4,000 valid sales were rejected as unproven. The ledger now
records every start and end beside the membership log, and saves them with each checkpoint. A table at the source would also serve a wiped relay,
but each relay would write a row there for every customer that moves.

## Where a backlog's time goes

On four cores that also ran the relay and the office, 100,000 sales of three rows took 68 s through a SQLite office, with 48 s of source CPU. One backend
decides a device's writes, and the relay plans the next 56 only after the commit.

| Part | µs for each sale |
|---|---|
| The three statements, with their foreign keys, capture triggers and `inserted_row` | 200 |
| The rest of `run_writes`: the subtransaction, `EXECUTE` and `SET CONSTRAINTS` | 100 |
| The log, the receipts and the checksum | 50 |
| The relay's own threads, a quarter of it in undoing batches for proofs | 130 |

The first three rows are from `pg_stat_statements`, in a run of 30,000. The aim of 30 s allows 300 µs in all. Planning during the previous transaction
would hide most of the last row, and still leave over 40 s. The aim needs one statement for the equal operations of many writes, which changes the order in
which triggers see them, and must be undone for each refusal. That was not built.

### The last measurements

On the same four cores, with no time taken by the host, while a second office received a change about every 80 ms:

| 100,000 writes | Time, s | Source CPU, s | The relay's write threads, s | The other office's p99 lag, s |
|---|---|---|---|---|
| Sales of three rows, with a profiler, before proofs of an old position were cached | 76.6 | 47.3 | 14.7 | 0.13 |
| The same, with the cache and later changes of other parts | 53.9, 57.2 | 39.8, 42.2 | 9.2 in the first | 0.12, 0.09 |
| Single inserts | 37.2 | 22.1 | 5.4 | 0.14 |

The cache removed 27% of the write threads' samples, so it explains at most 5 s of that gain. The source's figure includes its work for the relay's feed.

A PL/pgSQL loop that runs only the sale's three statements, each sale in a subtransaction, takes 173 µs of CPU for each. That is 17 of the 30 s, before any permission check, log entry, receipt, round trip or `fsync`. A device's writes are
ordered, so they cannot use a second backend. Both backlogs therefore miss the aim, and for sales it still needs one statement for many writes.
