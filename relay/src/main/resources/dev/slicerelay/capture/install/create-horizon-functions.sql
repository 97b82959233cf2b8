CREATE OR REPLACE FUNCTION slicerelay.to_micros(instant timestamptz) RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT (extract(epoch FROM instant) * 1000000)::bigint
$$;

CREATE OR REPLACE FUNCTION slicerelay.get_origin() RETURNS text LANGUAGE sql AS $$
    SELECT concat_ws('/', system_identifier, oid, 'slicerelay.horizon'::regclass::oid)
    FROM pg_control_system(), pg_database WHERE datname = current_database()
$$;

-- The upper 32 bits of an epoch's id are its lineage. The epoch's own row is not enough, because accept-history does not see an
-- epoch that begins concurrently.
CREATE OR REPLACE FUNCTION slicerelay.is_superseded(epoch_id bigint) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT EXISTS (SELECT FROM slicerelay.epoch WHERE superseded AND id >> 32 = epoch_id >> 32)
$$;

-- The values of the next epoch. It continues the latest lineage unless that is superseded. A new lineage depends only on stored
-- values, so every copy of an accepted source begins the same one.
CREATE OR REPLACE FUNCTION slicerelay.generate_epoch(OUT id bigint, OUT follows_clock_reset boolean) LANGUAGE plpgsql AS $$
DECLARE
    accepted_at timestamptz := (SELECT history_accepted_at FROM slicerelay.installation);
    latest_id bigint := (SELECT e.id FROM slicerelay.epoch e ORDER BY first_horizon DESC LIMIT 1);
    lineage_id bigint := latest_id;
BEGIN
    id := uuid_hash_extended(gen_random_uuid(), 0);
    follows_clock_reset := false;
    IF slicerelay.is_superseded(latest_id) THEN
        lineage_id := hashint8extended(latest_id, slicerelay.to_micros(accepted_at));
    ELSIF least(clock_timestamp(), (SELECT max(created_at) FROM slicerelay.horizon WHERE epoch = latest_id)) < accepted_at THEN
        follows_clock_reset := true;
    END IF;
    id := (coalesce(lineage_id, id) >> 32 << 32) | (id & 4294967295);
END $$;

-- See History.supersededMicros.
CREATE OR REPLACE FUNCTION slicerelay.get_superseded_micros() RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT coalesce((
        SELECT slicerelay.to_micros(history_accepted_at) FROM slicerelay.installation
        WHERE accepting_server_started_at = pg_postmaster_start_time()
            AND NOT EXISTS (SELECT FROM slicerelay.epoch WHERE follows_clock_reset AND NOT superseded)), 0)
$$;

-- Changes with every write to a catalog row that describes the given objects, with the rules, pauses and declarations, and with each run of the
-- server. VACUUM and ANALYZE update pg_class in place, which keeps xmin. STABLE makes it use the caller's snapshot.
-- It also changes when a relation takes one of vacant_names, or the schema of such a relation is renamed.
CREATE OR REPLACE FUNCTION slicerelay.compute_checksum(relations oid[], types oid[], vacant_names name[])
RETURNS bigint LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
    RETURN (
        WITH class AS MATERIALIZED (
            SELECT oid, xmin, relnamespace, relispartition FROM pg_class WHERE oid = ANY (relations)
        )
        SELECT hash_array_extended(ARRAY(
            SELECT xmin FROM class
            UNION ALL SELECT xmin FROM pg_namespace WHERE oid = ANY (ARRAY(SELECT relnamespace FROM class))
            UNION ALL (SELECT unnest(ARRAY[c.xmin, (SELECT xmin FROM pg_namespace WHERE oid = relnamespace)])
                FROM pg_class c WHERE relname = ANY (vacant_names) AND relpersistence <> 't' ORDER BY relname, relnamespace)
            UNION ALL SELECT xmin FROM pg_attribute
                WHERE attrelid = ANY (ARRAY(SELECT oid FROM class WHERE NOT relispartition)) AND attnum > 0
            UNION ALL SELECT xmin FROM pg_attrdef WHERE adrelid = ANY (relations)
            UNION ALL SELECT xmin FROM pg_constraint WHERE conrelid = ANY (relations)
            UNION ALL SELECT xmin FROM pg_index WHERE indrelid = ANY (relations)
            UNION ALL SELECT xmin FROM pg_inherits WHERE inhparent = ANY (relations)
            UNION ALL SELECT xmin FROM pg_inherits WHERE inhrelid = ANY (ARRAY(SELECT oid FROM class WHERE NOT relispartition))
            UNION ALL SELECT xmin FROM pg_trigger WHERE tgrelid = ANY (relations) AND tgname >= 'slicerelay'
            UNION ALL SELECT unnest(ARRAY[t.xmin, (SELECT xmin FROM pg_namespace WHERE oid = typnamespace)])
                FROM pg_type t WHERE oid = ANY (types)
            UNION ALL (SELECT xmin FROM pg_enum WHERE enumtypid = ANY (types) ORDER BY enumtypid, enumsortorder)
            UNION ALL (SELECT xmin FROM slicerelay.declaration ORDER BY kind, subject)
        ), hash_record_extended(ROW(rules_revision, pause_revision, tableoid, pg_postmaster_start_time(),
            (SELECT oid FROM pg_database WHERE datname = current_database())), 0))
        FROM slicerelay.installation WHERE singleton
    );
END $$;

-- The ids of the transactions that have ended in snapshot later and had not in snapshot earlier.
CREATE OR REPLACE FUNCTION slicerelay.subtract_snapshots(later pg_snapshot, earlier pg_snapshot) RETURNS int8multirange
LANGUAGE plpgsql IMMUTABLE STRICT AS $$
BEGIN
    RETURN int8multirange(int8range(pg_snapshot_xmax(earlier)::text::bigint, pg_snapshot_xmax(later)::text::bigint))
        + (SELECT coalesce(range_agg(int8range(id::text::bigint, id::text::bigint, '[]')), '{}') FROM pg_snapshot_xip(earlier) id)
        - (SELECT coalesce(range_agg(int8range(id::text::bigint, id::text::bigint, '[]')), '{}') FROM pg_snapshot_xip(later) id);
END $$;

-- The lowest transaction id from first_id to before end_id that has a record, or NULL.
CREATE OR REPLACE FUNCTION slicerelay.find_recorded_id(first_id bigint, end_id bigint) RETURNS bigint LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off SET enable_sort = off SET jit = off AS $$
BEGIN
    RETURN (
        SELECT min(xid)::text::bigint FROM generate_series(0, 15) target_stripe, LATERAL (
            SELECT xid FROM slicerelay.journal_tuple
            WHERE stripe = target_stripe AND xid >= first_id::text::xid8 AND xid < end_id::text::xid8 ORDER BY xid LIMIT 1
        ) first_record);
END $$;

-- Scans only the runs of ended transactions, so the records of an open transaction are never visited. A long run is
-- read in blocks of 1,024 ids, so that its heap pages stay cached between the scans of its 16 stripes. Each block after the
-- first starts at a record, so the ids of other databases and of uncaptured writes cost nothing.
-- The planner inlines this function, so the result streams. OFFSET 0 forces the nested loop.
CREATE OR REPLACE FUNCTION slicerelay.read_batch(earlier pg_snapshot, later pg_snapshot) RETURNS SETOF slicerelay.journal
LANGUAGE sql STABLE AS $$
    SELECT record.*
    FROM unnest(slicerelay.subtract_snapshots(later, earlier)) ids, LATERAL (
        WITH RECURSIVE blocks(block) AS (
            SELECT lower(ids)
            UNION ALL SELECT slicerelay.find_recorded_id(block + 1024, upper(ids)) FROM blocks WHERE block + 1024 < upper(ids)
        )
        SELECT generate_series(block, least(block + 16, upper(ids)) - 1), least(block + 1024, upper(ids)) FROM blocks
    ) scan(first_id, end_id), LATERAL (
        SELECT * FROM slicerelay.journal
        WHERE stripe = first_id % 16 AND xid >= first_id::text::xid8 AND xid < end_id::text::xid8 OFFSET 0
    ) record
$$;

CREATE OR REPLACE FUNCTION slicerelay.has_records(earlier pg_snapshot, later pg_snapshot) RETURNS boolean LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
    RETURN EXISTS (SELECT FROM slicerelay.read_batch(earlier, later));
END $$;

-- Truncates a segment whose records all precede the oldest stored horizon. The lock never waits.
CREATE OR REPLACE FUNCTION slicerelay.truncate_segment(segment integer) RETURNS void LANGUAGE plpgsql
SET enable_seqscan = off SET enable_bitmapscan = off SET lock_timeout = '1ms' AS $$
DECLARE
    segment_table regclass := 'slicerelay.journal_' || segment;
    oldest pg_snapshot := (SELECT snapshot FROM slicerelay.oldest_horizon);
    needed_query text := format('SELECT EXISTS (SELECT FROM %1$s WHERE stripe = ANY (%2$L) AND xid >= pg_snapshot_xmax($1))
        OR EXISTS (SELECT FROM %1$s WHERE stripe = ANY (%2$L) AND xid = ANY (ARRAY(SELECT pg_snapshot_xip($1))))',
        segment_table, ARRAY(SELECT generate_series(0, 15)));
    needed boolean;
BEGIN
    IF oldest IS NULL OR slicerelay.is_segment_empty(segment) THEN
        RETURN;
    END IF;
    EXECUTE needed_query INTO needed USING oldest;
    IF needed THEN
        RETURN;
    END IF;
    EXECUTE format('LOCK TABLE %s NOWAIT', segment_table);
    -- A writer may have committed between the first check and the lock.
    EXECUTE needed_query INTO needed USING oldest;
    IF NOT needed THEN
        EXECUTE format('TRUNCATE %s', segment_table);
        PERFORM slicerelay.mark_segment(segment);
    END IF;
EXCEPTION WHEN lock_not_available THEN
    RETURN;
END $$;

-- Directs writers to an empty segment, once the active one has records and has been active for minimum_age.
CREATE OR REPLACE FUNCTION slicerelay.rotate_journal(minimum_age interval) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    empty_segment integer := (
        SELECT min(segment) FROM generate_series(0, 3) segment WHERE slicerelay.is_segment_empty(segment));
BEGIN
    UPDATE slicerelay.journal_state SET active_segment = empty_segment, rotated_at = clock_timestamp()
    WHERE empty_segment <> active_segment
        AND clock_timestamp() NOT BETWEEN rotated_at AND rotated_at + minimum_age
        AND NOT slicerelay.is_segment_empty(active_segment);
    -- This also corrects a sequence that logical replication has not copied.
    PERFORM setval('slicerelay.active_segment', active_segment) FROM (
        SELECT active_segment FROM slicerelay.journal_state
        WHERE active_segment IS DISTINCT FROM pg_sequence_last_value('slicerelay.active_segment') FOR UPDATE) outdated;
END $$;

-- Adds the sizes of single columns, because the size of a whole row would fetch its values from the TOAST table.
CREATE OR REPLACE FUNCTION slicerelay.count_row_bytes(relation regclass, OUT byte_count bigint) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE (
        SELECT format('SELECT coalesce(sum(24 + %s), 0) FROM %s',
            string_agg(format('coalesce(pg_column_size(%I), 0)', attname), ' + '), relation)
        FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped
    ) INTO byte_count;
END $$;

-- The latest horizon, unless the catalog has changed since.
CREATE OR REPLACE VIEW slicerelay.extensible_horizon AS
    SELECT * FROM (SELECT * FROM slicerelay.horizon ORDER BY number DESC LIMIT 1) latest
    WHERE (SELECT checksum = slicerelay.compute_checksum(relations, types, vacant_names)
        FROM slicerelay.catalog_state WHERE first_horizon = latest.catalog_state);

-- The signature of format version 3.
DROP FUNCTION IF EXISTS slicerelay.compute_checksum(oid[], oid[]);

-- Relays lock its row to write a WAL record, so that their commit waits for the synchronous standbys.
CREATE TABLE IF NOT EXISTS slicerelay.standby_barrier (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton)
);
