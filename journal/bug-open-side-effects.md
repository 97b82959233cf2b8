# Side effects of fixes that are still open

Independent testers (models) found each while reviewing the fix. Each fix stays, because the bug that it ended was worse. None has a test yet.

- **A deletion beside a rewrite of the offices table.** `record_office_table` deletes the vanished `office_row` instead of marking it, so a later row with that id serves the old token. Version 0.2.0 serves it too.
- **Many updates of the offices table.** With 299,200 in one transaction, `track_office_rows` exceeds its timeout and starts again. Nothing had arrived after 125 s.
- **A shifted unique column of the offices table.** `find_moved_offices` takes a tie for a move, even if the id column was not altered.
- **An invalid SQLite view during a change of key** makes the office fail with "has no column id_retired_retired". The cause is not traced.
- **A dropped foreign key restarts transfers.** The end of the guard's wait counts as a `resume`, which discards the transfer.
