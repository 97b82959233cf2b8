# Side effects of fixes that are still open

Independent testers (models) found each while reviewing the fix. Each fix stays, because the bug that it ended was worse. None has a test yet.

- **A dropped foreign key restarts transfers.** The end of the guard's wait counts as a `resume`, which discards the transfer.
