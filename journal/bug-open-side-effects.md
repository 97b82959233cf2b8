# Side effects of fixes that are still open

Independent testers (models) found each while reviewing the fix. Each fix stays, because the bug that it ended was worse. None has a test yet.

- **An invalid SQLite view during a change of key** makes the office fail with "has no column id_retired_retired". The cause is not traced.
- **A dropped foreign key restarts transfers.** The end of the guard's wait counts as a `resume`, which discards the transfer.
