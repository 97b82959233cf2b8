# The upgrade from 0.1.0, and a review against SQLite

## The upgrade

A script followed the changelog on one 8-core virtual machine: 5.3 million rows, two relays, 17 SQLite and 3 PostgreSQL offices, and two
writers. Two offices were killed before the upgrade, and two kept running 0.1.0 until the others were current.

| Run | Relay ready | 16 offices current | Local writer's wait, SQLite and PostgreSQL |
|---|---|---|---|
| 1 | 20.9 s | 48.5 s | 3.6 s, 2.1 s |
| 2 | 20.0 s | 44.5 s | 4.4 s, 1.5 s |
| 3 | 17.2 s | 36.9 s | 3.5 s, 1.5 s |

No source transaction took over 100 ms. In the first run each office of 280,000 rows received 2,100 to 3,500 rows, the writers' changes included.

We expected bugs in the migrations of the stored formats, and found none. A smaller run added an old relay and an open transaction during
`init`, schema changes that the dark offices missed, and local triggers, policies and foreign keys. It passed too, and the migrated source
schema dumped exactly like a new one.

## The review

Reading the page merge and the schema edits against SQLite's behaviour gave six suspicions, and a test reproduced each. None was in the
b-tree, record or chunk encoding, which random tests cover.

| Finding | Result | Fix |
|---|---|---|
| `writable_schema = RESET` clears the flag by which a rollback discards the parsed schema. An application's DDL can then reach the same schema version. | The office does not maintain the new index | Set `schema_version` after the reset |
| A record that predates `ADD COLUMN` takes its value from the default, which the migration removed from a dropped but referenced column | A lost value and a corrupt index | Rewrite the remaining rows first |
| `ANY` has no affinity in a `STRICT` table, so a merged delete derived the entry 7 from the default `'07'` | A corrupt index | Decline deletes too |
| Only a connected office measured its WAL, so a disconnected one kept the checkpoint lock | Local writers grow the WAL without limit | A lease of 10 s. Polling while disconnected would also wait for connection attempts. |
| `CHECK (item.size > 0)` is invalid under the name of a rebuilt table | The migration fails on every attempt, in the upgrade too | Remove the qualifiers |
| The scratch table gave each row the rowid 1 | A `CHECK` of a hidden rowid passes | Insert the rowid |

A suspended office process still keeps the checkpoint lock, as it would keep the write lock.
