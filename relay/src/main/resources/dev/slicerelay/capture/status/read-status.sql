SELECT latest.epoch, latest.number, slicerelay.to_micros(latest.created_at),
    (SELECT sum(pg_total_relation_size('slicerelay.journal_' || segment))::bigint FROM generate_series(0, 3) segment) AS journal_bytes,
    (SELECT slicerelay.to_micros(now()) - slicerelay.to_micros(least(created_at, (SELECT min(used_since) FROM slicerelay.used_segment)))
        FROM slicerelay.oldest_horizon WHERE EXISTS (TABLE slicerelay.journal)) AS journal_age_micros,
    CASE WHEN state.checksum = slicerelay.compute_checksum(state.relations, state.types, state.vacant_names)
        THEN slicerelay.has_records(latest.snapshot, pg_current_snapshot()) OR NOT slicerelay.has_markers()
        ELSE true END AS pending_changes,
    oldest.pid, slicerelay.to_micros(now()) - slicerelay.to_micros(oldest.started_at) AS transaction_age_micros
FROM slicerelay.installation
LEFT JOIN (SELECT * FROM slicerelay.horizon ORDER BY number DESC LIMIT 1) latest ON true
LEFT JOIN slicerelay.catalog_state state ON state.first_horizon = latest.catalog_state
LEFT JOIN (
    SELECT pid, xact_start AS started_at FROM pg_stat_activity
    WHERE datname = current_database() AND backend_xid IS NOT NULL AND xact_start < now()
    UNION ALL SELECT pid, started_at FROM slicerelay.list_segment_locks() WHERE started_at IS NOT NULL
    UNION ALL SELECT 0, prepared FROM pg_prepared_xacts WHERE database = current_database()
    ORDER BY started_at LIMIT 1
) oldest ON true
