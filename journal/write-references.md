# The cost and the proof of a written reference

## Problem

With 4,000 writing offices and 400 million rows, the source [decided 10 writes a second in place of 600](chain.md), and never recovered. A reference without a quick
proof was tested in SQL, which for a product searches its order lines until one is in the office's slice. A quick proof needed a position within 512 batches, and a relay that was current
within a second. One stall therefore made writes slow, slow writes made positions old, and old positions kept writes slow.

`PopularParentTest` shows it with 5,000 foreign lines for each product, and a restarted relay. While it decided eight writes, one backend's count of read lines reached 165,023, or 95,010 with a `parent_of` rule.
It now stays below 5,000. That the large run had this cause is still an inference, because no statement was traced there.

The second of lag was also a wrong answer: a key that was reused within it counted as the same row.

## Rows with many children

| Option | Outcome |
|---|---|
| Search the ledger's past before the SQL | It costs a catch-up for each position, and a backlog of connected offices has a position for each write. It does nothing for updates. |
| The relay names one child, which the SQL checks by key | Exact, but the store has no list of a merely referenced row's children. Finding one scans their table. |
| A cache of each office's toggled rows since an old position | It needs a scan of the membership log for each office every few seconds. Not built. |
| **SQL that reads 32 children, and the ledger's head for the rest** | The head answers in constant time, whatever the write's age. |

An answer at the head is only as good as the SQL if it holds after the write has run. So the transaction waits until the ledger has every earlier commit, and asks again.

Three guesses were wrong:

- **`LIMIT` bounds a scan.** With ten distinct parents, PostgreSQL 15 scanned the child table, because it expects 33 matches at once. For a rare parent that is the whole table. `= ANY (ARRAY[…])`
  with an `ORDER BY` keeps it on the index. A composite key, or one that is not an integer, a string or a UUID, still gets the plain join.
- **The complete test is cheap if the bounded one has read all children.** It has the same plan, and read 30,206 lines for a product without any. Two exhaustive refusals now decide the write.
- **A proof at the head is free.** It was first used for every table with children, and its wait kept a device in a lane with two connections. After a restore, on cores of which the host took half, five devices got 1 or 2
  decisions a second each. It is now used once a bounded test of that table has been cut short, and the wait does not count against the device. That run was not repeated here.

## A key that is reused while the relay lags

| Option | Outcome |
|---|---|
| Wait for the ledger before each commit | Every transaction holds its locks for a poll interval, and none commits while the relay lags. |
| A trigger that records freed keys | Every delete at the source pays for it. |
| Compare the parent's `xmin` with the head's snapshot, and wait only if it is newer | Built first. A parent that changes more often than the relay lags is then never accepted. In a fault run with relays that lagged by seconds and customers that kept changing, devices got 1 to 3 decisions a second, but saturated cores explain part of that. |
| **The same, and for a newer version read the journal since the head** | An update is told from a delete without the relay. Only more than 50,000 records, or a change of the catalog, need the wait. |

The check runs once for each transaction, after the writes, when the foreign keys hold the parents' keys. It costs 11 µs for each sale of a backlog. A snapshot lists no subtransactions, so `pg_visible_in_snapshot`
would take a version from a savepoint for an old one. The check uses a range of ids instead, which starts at the first transaction that has ended since the snapshot.

## An own row whose delete no relay sees

After `VACUUM`, an update leaves the same state as a delete and an insert. So only a witness of every delete can tell them apart, and relays are none: they do not capture a table that only goes up, a rebuild skips
batches, and a batch nets an insert, a delete and an insert of one key to one insert.

| Option | Outcome |
|---|---|
| Record since when relays have seen every delete | It leaves the lag, the netted batch, and tables that only go up. |
| Compare the row's creation in the store with the horizon of the insert | That horizon can be pruned a second later, so the outcome would depend on checkpoints. |
| A foreign key from `inserted_row` | The user could no longer truncate or drop the table. |
| **The row counts only in the version that the office inserted** | Exact, in the write's own statement. It replaced the relays' queue of freed keys. |

The price is an honest write that names a changed own row which was outside the slice when the write was made. It is rejected as unproven, and an operator decides.

## What remains

A forbidden reference takes 9 to 14 round trips, because the write is attempted two or three times. At a round trip of 20 ms, a backlog of 200 writes with 50 such references took 10 to 16 s, against 1.2 s without them.
