# Effects on the source's other users that remain

**Found by** the manual, which lists each as a limit. None is fixed.

**A repeated copy delays DDL.** A copy needs its table's lock from start to end, and each cancelled one doubles the time for which DDL may wait. With a fixed 250 ms, a job that
locks the table more often than it can be copied would stop deliveries for good. A copy that resumes by key range at a later horizon would serve both. It was not attempted:
the staging of changes knows only whole relations, and tables without a key have no such range. `CopyPreemptionsTest` shows the delay, and is expected to fail.

**Creating a trigger blocks writers for up to 3 s.** PostgreSQL grants the lock only once every open writer has ended, and queues new ones behind the request. With a fixed
250 ms, overlapping transactions of 800 ms [starved it](../trigger-lock.md). No view shows another session's own `lock_timeout`.

**A backup role's dump fails.** The schema holds private keys, and copies of rows that row-level security may hide. `init` cannot grant them to a role unasked, and
`BYPASSRLS` needs a more privileged role. So it names each affected role.

**Rotation cancels a dump on a hot standby.** The primary cannot see a standby's locks. `hot_standby_feedback` reports only a snapshot's age, every 10 seconds, so it misses a
dump that has just begun, and constant queries would keep every segment. Deleting records instead of truncating segments leads to a vacuum, which cancels the dump too unless that feedback is on.

**Creating a partition needs a grant.** PostgreSQL checks `EXECUTE` when it clones a trigger. The table's owner gets it automatically. A public grant would let any member of
`pg_read_all_data` [attach the function](../source-coexistence.md#who-may-execute-the-trigger-functions) to its own table.

**A blue/green move needs a superuser.** PostgreSQL demands one for a publication of a schema, and version 15 for any subscription.
