-- Each segment holds a marker: a tuple in stripe 16, which no record uses. A relay that truncates a segment writes a new
-- marker in the same transaction. So a missing one shows that someone else has emptied the segment.
CREATE OR REPLACE FUNCTION slicerelay.mark_segment(segment integer) RETURNS void LANGUAGE plpgsql
SET enable_seqscan = off AS $$
BEGIN
    EXECUTE format('INSERT INTO %1$s (stripe) SELECT 16 WHERE NOT EXISTS (SELECT FROM %1$s WHERE stripe = 16)',
        'slicerelay.journal_' || segment);
END $$;
SELECT slicerelay.mark_segment(segment) FROM generate_series(0, 3) segment;

-- No marker would show that single records were deleted or changed.
CREATE OR REPLACE FUNCTION slicerelay.refuse_record_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    RAISE insufficient_privilege USING
        MESSAGE = TG_OP || ' on slicerelay.' || TG_TABLE_NAME || ' is refused, because offices would miss the changes',
        HINT = 'TRUNCATE slicerelay.' || TG_TABLE_NAME || ' removes all its records, after which relays copy the source again.';
END $$;

-- Gives that trigger to each segment that lacks it and has no open writer. The lock never waits.
CREATE OR REPLACE FUNCTION slicerelay.protect_segments() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    segment_table text;
BEGIN
    FOR segment_table IN
        SELECT name FROM generate_series(0, 3) segment, concat('slicerelay.journal_', segment) name
        WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = name::regclass AND tgname = 'protect_records' AND tgenabled = 'A')
    LOOP
        BEGIN
            EXECUTE format('LOCK TABLE %s IN SHARE ROW EXCLUSIVE MODE NOWAIT', segment_table);
            PERFORM slicerelay.execute_ddl(format('
                CREATE OR REPLACE TRIGGER protect_records BEFORE UPDATE OR DELETE ON %1$s
                    EXECUTE FUNCTION slicerelay.refuse_record_change();
                ALTER TABLE %1$s ENABLE ALWAYS TRIGGER protect_records', segment_table));
        EXCEPTION WHEN lock_not_available THEN
            CONTINUE;
        END;
    END LOOP;
END $$;

-- TRUNCATE is not MVCC-safe, so the segments are locked before the snapshot of the check is taken. That needs READ COMMITTED.
CREATE OR REPLACE FUNCTION slicerelay.has_markers() RETURNS boolean LANGUAGE plpgsql
SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
    PERFORM FROM slicerelay.journal_tuple WHERE false;
    RETURN EXISTS (SELECT FROM slicerelay.journal_0 WHERE stripe = 16) AND EXISTS (SELECT FROM slicerelay.journal_1 WHERE stripe = 16)
        AND EXISTS (SELECT FROM slicerelay.journal_2 WHERE stripe = 16) AND EXISTS (SELECT FROM slicerelay.journal_3 WHERE stripe = 16);
END $$;

-- Whether a segment has no committed record and no page besides that of its marker.
CREATE OR REPLACE FUNCTION slicerelay.is_segment_empty(segment integer, OUT is_empty boolean) LANGUAGE plpgsql AS $$
BEGIN
    is_empty := pg_relation_size('slicerelay.journal_' || segment) <= current_setting('block_size')::integer;
    IF is_empty THEN
        EXECUTE format('SELECT NOT EXISTS (SELECT FROM slicerelay.journal_%s WHERE stripe < 16)', segment) INTO is_empty;
    END IF;
END $$;

-- If records may be lost, replaces all horizons by one at the present, so that every relay finds a gap and rebuilds. The
-- history continues. The server may have been restored since the latest horizon, so the new one starts an epoch.
CREATE OR REPLACE FUNCTION slicerelay.verify_journal() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    new_epoch record;
    new_number bigint;
BEGIN
    IF slicerelay.has_markers() THEN
        RETURN;
    END IF;
    INSERT INTO slicerelay.journal_state DEFAULT VALUES ON CONFLICT DO NOTHING;
    PERFORM FROM slicerelay.journal_state FOR UPDATE;
    -- Another relay may have repaired the journal meanwhile.
    IF slicerelay.has_markers() THEN
        RETURN;
    END IF;
    new_epoch := slicerelay.generate_epoch();
    WHILE new_number IS NULL AND EXISTS (TABLE slicerelay.horizon) LOOP
        INSERT INTO slicerelay.horizon (number, epoch, catalog_state)
        SELECT number + 1, new_epoch.id, catalog_state FROM slicerelay.horizon ORDER BY number DESC LIMIT 1
        ON CONFLICT DO NOTHING RETURNING number INTO new_number;
    END LOOP;
    -- If the horizons were removed too, no number may be reused. Each has taken a transaction id, which bounds their count.
    INSERT INTO slicerelay.epoch (id, follows_clock_reset, first_horizon, origin)
    SELECT new_epoch.id, new_epoch.follows_clock_reset, coalesce(new_number, first_horizon + txid_current()), origin
    FROM slicerelay.epoch ORDER BY first_horizon DESC LIMIT 1;
    DELETE FROM slicerelay.horizon WHERE number < new_number;
    PERFORM slicerelay.mark_segment(segment) FROM generate_series(0, 3) segment;
END $$;

-- Each statement has its own snapshot, so the query sees a repair by another relay that verify_journal has seen.
CREATE OR REPLACE FUNCTION slicerelay.read_covered_horizons(first_number bigint, last_number bigint)
RETURNS SETOF slicerelay.horizon LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    PERFORM slicerelay.verify_journal();
    RETURN QUERY SELECT * FROM slicerelay.horizon WHERE number IN (first_number, last_number);
END $$;

-- The segments that hold records, and when a relay first found so. Horizons give no age for a segment that a lock pins.
CREATE TABLE IF NOT EXISTS slicerelay.used_segment (
    segment integer PRIMARY KEY,
    used_since timestamptz NOT NULL DEFAULT now()
);

-- The transactions whose locks keep relays from truncating a segment. A prepared one has no pid. The start of another role's
-- transaction is visible only to members of pg_read_all_stats.
CREATE OR REPLACE FUNCTION slicerelay.list_segment_locks()
RETURNS TABLE (pid integer, role_name name, application_name text, started_at timestamptz) LANGUAGE sql AS $$
    SELECT DISTINCT l.pid, a.usename, a.application_name, a.xact_start
    FROM slicerelay.used_segment JOIN pg_locks l ON l.relation = to_regclass('slicerelay.journal_' || segment)
    LEFT JOIN pg_stat_activity a USING (pid)
    WHERE l.granted AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND l.pid IS DISTINCT FROM pg_backend_pid() AND l.mode <> 'SIReadLock'
        AND (l.mode <> 'RowExclusiveLock' OR segment <> (SELECT active_segment FROM slicerelay.journal_state))
        AND coalesce(a.xact_start < now() - interval '3 seconds', a.application_name IS DISTINCT FROM 'slicerelay')
$$;
