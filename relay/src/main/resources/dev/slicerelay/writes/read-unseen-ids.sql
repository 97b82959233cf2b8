-- For the horizon with the given epoch and number: a range of transaction ids that includes the writer of every visible row version which
-- the horizon lacks. A snapshot lists no subtransactions, but their ids follow their parent's. A transaction that is still open has no
-- visible version, so it does not extend the range. The margin covers the subtransactions of this session.
SELECT least(pg_catalog.pg_snapshot_xmax(snapshot)::text::bigint, (
        SELECT pg_catalog.min(id::text::bigint) FROM pg_catalog.pg_snapshot_xip(snapshot) id
        WHERE pg_catalog.pg_visible_in_snapshot(id, pg_catalog.pg_current_snapshot()))),
    greatest(pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot()), pg_catalog.pg_current_xact_id_if_assigned())::text::bigint + 1048576
FROM slicerelay.horizon WHERE epoch = ? AND number = ?
