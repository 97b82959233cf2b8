# Offices received a change that the synchronous standby lacked

**Found by** an independent tester of capture (a model). The standby was down, and the primary restarted. The office then had a
revision that the promoted standby did not.

**Cause.** Relays took a visible horizon for a replicated one. But a commit that waits for a standby becomes visible when the server
restarts, or its backend is terminated or cancelled.

**Fix.** If `synchronous_standby_names` is set, a relay commits a row lock after it has read horizons and before it applies them. That
commit follows theirs in the WAL. A cancelled wait returns a warning, and is repeated. The lock leaves one waiting backend for all relays.

Comparing `pg_stat_replication.flush_lsn` would need `pg_read_all_stats`. A transaction that only takes an id writes no WAL before its commit,
so it does not wait. Waiting only after a restart would miss the other two causes.

**Cost.** With synchronous standbys, one more synchronous commit for each read of batches, and relays take turns at it. Without them, the
poll has one more statement in the same round trip.

**Test.** `StandbyConfirmationTest`, with a crash, a termination and two cancellations.
