-- The minutes since the last rotation, if one is overdue. A relay rotates right after it has pruned horizons, so the active
-- segment holds no record from before the oldest horizon for long, unless no other segment is empty.
SELECT (extract(epoch FROM now() - rotated_at) / 60)::bigint FROM slicerelay.journal_state
WHERE rotated_at < now() - interval '2 minutes'
    AND EXISTS (SELECT FROM generate_series(0, 3) segment WHERE slicerelay.is_segment_empty(segment))
    AND pg_visible_in_snapshot(
        CASE active_segment
            WHEN 0 THEN (SELECT xid FROM slicerelay.journal_0 WHERE xid IS NOT NULL LIMIT 1)
            WHEN 1 THEN (SELECT xid FROM slicerelay.journal_1 WHERE xid IS NOT NULL LIMIT 1)
            WHEN 2 THEN (SELECT xid FROM slicerelay.journal_2 WHERE xid IS NOT NULL LIMIT 1)
            WHEN 3 THEN (SELECT xid FROM slicerelay.journal_3 WHERE xid IS NOT NULL LIMIT 1)
        END,
        (SELECT snapshot FROM slicerelay.oldest_horizon))
