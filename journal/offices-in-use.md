# Offices in use: local writes and restarts without audits

## Problem

SQLite's `data_version` says that another connection has committed, but not what it wrote. Each sale therefore counted as a
possible hand edit, and so did each restart. The office requested an audit, which reads its whole slice, and checked every
delivered row until that was done. On `large-fleet`, offices used 56 cores instead of 32. The relay's budget allows one such audit
every 4 s, so by calculation a real edit at one of its 500 offices could wait for half an hour.

## Options

| Option | Result |
|---|---|
| Fewer audits | At one in four minutes, 2.5 million rows still take 3% of a core for each office. That is 50 cores for the fleet, by calculation, and the relay's queue remains. |
| Triggers on the replicated tables, as in PostgreSQL | Not built. SQLite has only row triggers, so 90 tables need 270. Every application connection would parse them, and every delivered row would fire one. |
| `dbstat`, to list the pages of local tables | Not built. It reads every leaf, and omits the free list. |
| **Read the page numbers of the others' commits from the WAL** | Chosen. It needs nothing from the application, and its cost does not depend on the slice. |

`SqliteWriteMonitor` has the argument. It searches the interior pages of the *local* b-trees, which are usually small, and stops
when every written page is accounted for. Whatever it cannot prove requests an audit, as before.

The same mechanism covers a restart. The office writes its last verified WAL position to `FILE-verified`, and the next process
continues from there. A stop empties the WAL, so that position is then paired with the database file's modification time. The
position is saved only when no audit or repair is outstanding, which makes a request survive a restart.

## What still requests an audit

- A write to a local column of a replicated table, which is in the same pages. Audits that find nothing now double their interval,
  up to 16 times or three minutes. Updates that change no foreign key are no longer checked row by row meanwhile.
- `VACUUM`, `auto_vacuum`, a new index on a replicated table, or a truncating checkpoint by another program.
- An update that changes only the overflow pages of a local value.
- Local b-trees with more than 4,096 interior pages, which is several hundred MB.
- A checkpoint by another program while the office is stopped, or a crash between a commit and the next poll.
- Each start of a PostgreSQL office. Its triggers already tell local tables from replicated ones.

## Results

In two seeded runs of 600 random commits, with page splits, overflow chains, freed pages and WAL restarts, every local write and
every edit was classified correctly. Saving the position takes 1.8% of an office's CPU under small live deliveries.

Two runs of `fleet` with local writers, on eight office machines, missed the targets. In the first, three machines saturated their disks
with about 90 concurrent checkpoints each, and one filled its disk with 11.6 GB of WAL. In the second, the moves took 24.4 and 12.7 s,
4 of 65,796 local writes failed, the worst uninvolved office's p99 was 18 s, and one office peaked at 97 MiB. The causes were not isolated.

## Wrong guesses

- *A commit's frames end where the WAL ends afterwards.* A waiting local writer can commit before the office looks. The office now
  notes the position under its lock, and skips exactly one commit from there.
- *Skipping one commit is cheap.* After a page merge, a local write that had waited for the lock made the office read every frame header
  of that commit, none of which is cached. The office now remembers where its last page merge ended.
- *A crashed office finds its WAL again.* The check for `--adopt` opened and closed a connection first, which checkpointed and
  deleted the WAL. Readers are now read-only when a WAL exists.
- *Local tables cannot affect a delivery's references.* SQLite only counts deferred violations, so delivering the missing parent of a
  local row hid a delivered orphan. An office with a local foreign key now checks the references of its inserts and deletes itself.
