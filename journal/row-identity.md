# Row identity by proof or declaration

**Problem.** Release 0.3.0 paired rows across a change of key by similar values, and kept a leaving row under an invented key. Nine of its
known issues came from those two guesses, and each repair had produced a case in the other direction. An update of a key cleared local values,
although its change record has both keys.

**Decision.** Relays log the previous key of each row from rows and records, and send it with the delivery. An office guesses nothing: without
proof it waits for a declaration, but only if it has local data on a row in doubt. A row without a new key has NULL there.
[keys.md](../docs/internals/keys.md) describes the parts.

| Option | Why not |
|---|---|
| Keep the link in the batch's net change | It reaches only connected offices. The ledger reduces many batches to one difference, and a comparison has no batch at all. |
| Keep a row's id in the store across a new key | It adds a case to the closure, both logs and the plan, for a rare event. A separate log is not touched until a key changes. |
| Log at the source | It would survive a rebuilt relay, but costs the source a write per update, and relays of 0.3.0 share that schema. |
| Only keys prove a pair | `ALTER id TYPE uuid USING gen_random_uuid()` and a new `serial` column have no record, so they would need a command. Unique content is proof at a relay, which sees every write and every row. An office sees neither. |
| Keep placeholders | They show a value that the row never had, collide with real keys, and do not exist for every type. |

**Cost.** The product did not get shorter. The change deleted 2,745 lines of main code and added 5,464: updates of keys are new at both ends,
and the relay's proof replaces only 620 lines.

**Wrong guesses.**

- A key that both sides have was at first part of a row's content. One `UPDATE` of that key beside the migration then left the whole table without proof.
- A key that only changed its type was at first replaced like any other. In SQLite, local foreign keys then stayed on the retired column.
- Local foreign keys moved to any new key with equal values. The values cannot show whether an application will use the old column or the new
  one, but it does use the name, so they now follow that.

**Batches.** The office first updated keys one by one, with about ten statements and a savepoint each. Updates whose new keys are free now share one
statement per table. One delivery that updates every key of a table with a local column and a local child, in a test office on a shared machine:

| | One by one, one run | 500 at a time, three runs |
|---|---|---|
| SQLite, 300,000 rows | 59 s | 17, 36 and 41 s |
| PostgreSQL, 30,000 rows | 115 s | 3.0, 5.5 and 6.7 s |

The runs did not alternate, and the machine was busier during the two slower ones. In SQLite, a profile still has about 70% of the time in
`KeyUpdater`, much of it in building each row's `KeyCascade` and the statements' text.

A shift of all keys by 1 frees one key at a time, and a table with two paths to the key would be updated twice in one statement. Both still go one by one.

## Rewrites

`ALTER COLUMN … TYPE … USING` can renumber a key without a record. The first check compared only the rows that no record named, and only if the type changed. A transaction
that also updated every row therefore passed it, and local values went to other rows. A record's text does not show whether it precedes the rewrite.

| Option | Outcome |
|---|---|
| Treat each written row as unknown | Safe, but a plain widening beside concurrent writes would need a command. |
| Order the records around the rewrite | The journal has no order, and the rewrite no record. |
| **Sum the versions** | Chosen. Count +1 for each earlier row and each record's new version, and -1 for each old version and each later row. What remains is what the rewrite has replaced and produced, in any order. One hash of that sum proves the usual case in a scan. |

A rewrite is recognized by a new file together with a new version of the column's catalog row, so it counts even if the type stays. The same sum disproves the pairs in the records
of a new key column that a rewrite has renumbered after it was filled. A sum by the previous key does
the same when the key moves to other columns. If such a renumbering leaves a row without proof, an office still pairs it by a key that both sides have.

## What is not fixed yet

A relay that is built after an update of a key has no entry for it, and sends an office that was offline a delete and an insert. Its local values stay saved
under the old key. Treating every such row as unknown would stop that office for each ordinary delete beside an insert. The fix is to copy the log
from another relay, or to archive it at the source, whose journal no longer has the records.

## What has no fix

| Case | Why |
|---|---|
| Identical rows whose key a rewrite fills, in the transaction that drops the old key | The source records nothing that differs between a copy and a permutation. This needs a declaration. |
| Identical rows that exchange their keys in a change of the key's type | Neither the rows nor the delivery differ, so local data stays with the key. |
| An update that moves a row to another partition | PostgreSQL fires the triggers of a delete and an insert, exactly as for two statements. |
| A key that changes while its row is outside the slice | The office would have to learn keys of rows that the rules withhold. Its values stay saved. |
| A delete and an insert of one key | It is the same row by definition, as for a reload of the table. |
| A retained row whose foreign key the source drops, and whose column it may renumber later | Nothing says whether that column still references the parent. The row keeps the value that it had. |
| A retained row without a parent under a new foreign key | Its delete would lose a local row, and the parent is not in the slice. |
