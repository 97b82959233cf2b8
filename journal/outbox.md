# The outbox, its merged views and its upload

## Problem

An application in any language must queue writes in its own transaction, see them at once, and learn their outcome in the transaction that
delivers their rows. The office may not add a trigger to a replicated table, because that ends page merges.

## Where the outcome lives

These were compared on paper.

| Option | Result |
|---|---|
| The office updates the outbox row in the delivery's transaction. | A merge cannot share a transaction with SQL, so every delivery with a receipt would use SQL. |
| A view joins receipts by `write_id`. | Devices share receipts, and applications choose ids. A second till that reuses an id would show the first till's outcome, and never send its write. Stock SQLite has no hash function to compare contents. |
| A view joins receipts by a random nonce of each insert. | Chosen. |
| Receipts stay in the slice as long as their writes. | At thousands of writes a second, relays would hold billions. The office copies them every five seconds instead, and the source then takes them out. |

## Order in PostgreSQL

A cursor over the sequence skips a write that commits late. A lock that orders inserts would make one open transaction block every till, and
snapshots of transaction ids do not survive a dump. The uploader therefore scans the unsettled writes, and remembers the nonces that it has sent.

## Noticing a write

`NOTIFY` prevents `PREPARE TRANSACTION`. inotify has 128 instances for each user, reports the WAL before its commit is visible, and fires for every
delivery. A thread polls one cheap value instead.

These are single runs with one office and one relay, without the optimizing compiler, on a machine with a load of about 95 on 32 cores.

| Measure | SQLite | PostgreSQL |
|---|---|---|
| CPU of the idle thread, for each second | 4.7 ms | 7.6 ms, without the server's |
| From a local commit to `applied`: median and worst of 40 | 55 ms, 70 ms | 55 ms, 77 ms |
| Writes of two dependent inserts that are applied each second, from a backlog of 100,000 | 1,100 | 900 |

The backlog needs 3,300 a second to end within 30 s. The office never waited for receipts or sent a write twice, so the source's transactions are
the likely limit. That was not profiled.

## Merged views

The figures are for one look-up by key in 500,000 rows, with 1,000 pending writes of three operations, one of them on that table. They are single
runs that include preparing the statement, on a machine with a load of 20 to 45 on 32 cores, so only large differences count.

| Version | SQLite | PostgreSQL |
|---|---|---|
| Parse every pending write in the view | 70 ms | 75 ms |
| The same, with each operation rendered once, and casts in place of a function that catches errors | 62 ms | 58 ms |
| A trigger stores each operation in a row, which the view joins with its write | 104 ms | 54 ms |
| That row also has the nonce and the names, and keys are evaluated less often | 40 ms | 22 ms |
| The same as common table expressions, with one window in each | 32 ms | 14 ms |

Without pending writes, a prepared look-up takes under 0.1 ms in SQLite, and preparing it 5 to 10 ms. The trigger and its JSON make an insert cost 50 µs.

- The first guess was that parsing dominated. It was the repeated evaluation of keys: both databases copy an expression into each of its uses.
- With the join, PostgreSQL estimated one operation and scanned the writes for each. That was quadratic.
- **One version made SQLite 3.40 refuse the whole file** with "parser stack overflow". The bundled SQLite has no such limit, so no test noticed.
  The office now creates views under a parser depth of 90, where the worst case needs between 75 and 90. SQLite 3.25.2 read that case.
- SQLite resolves every view for each `ALTER TABLE … RENAME`, which took 60 ms for each merged view. A migration therefore drops them all first.
- An index on typed keys would make a look-up independent of the backlog. It needs a trigger for each table, rebuilt in each migration, and still a
  second path for keys that only a receipt reveals. It was not built.

## A restore of the source

Sending all 30 days again would hold new writes back for as long as that takes. The office instead records the position at which it settled each
write, and sends those again whose position is lost. That includes writes which survived, so the first version showed some as pending beside their
own rows. The restored source should still have had their receipts, but a relay had applied a settled number from the lost history to it. A settled
number now carries its position. With that check removed from its model, 8 of the 30 seeds of `WriteSimulationTest` fail.

## Polling and timeouts

On a machine with 80 offices, polling the outbox every 50 ms took 24% of an office's CPU. The interval is now a 32nd of the mean time between writes, from 10 to 200 ms. The time since the last write alone would not do,
because random arrivals have no memory: an office that writes every 7 s would still poll 16 times a second. An empty outbox is also scanned every 5 s in place of twice a second.

| The polling thread's CPU, ms for each second, over 20 s | Before | After |
|---|---|---|
| Idle | 3.15 | 1.2 |
| With about 12 deliveries a second | 3.4 | 1.25 |

A rare write now waits 100 ms on average, in place of 25. Comparing the wal-index header first would save the query only in an office without deliveries, so it was not built.

The session's thread reads no answers while it merges, so a merge of over 30 s looked like a silent relay. A second reader would have to buffer the deliveries that precede an answer. The timeouts instead use clocks that stop
meanwhile, and the window grows by what the slowest link has carried, so that new writes still reach the source.
