DO $$
BEGIN
    -- The new revision leads to a catalog state, whose horizon starts an epoch of a new lineage.
    UPDATE slicerelay.installation
    SET history_accepted_at = greatest(clock_timestamp(), history_accepted_at + interval '1 microsecond'),
        accepting_server_started_at = pg_postmaster_start_time(), rules_revision = rules_revision + 1, restore_seen_at_state = NULL;
    UPDATE slicerelay.epoch SET superseded = true WHERE NOT superseded;
    UPDATE slicerelay.lost_lineage SET superseded = true WHERE NOT superseded;
    -- On format 6, this makes relays of release 0.3.0 return the tokens that the source has lost.
    IF to_regclass('slicerelay.security') IS NOT NULL THEN
        UPDATE slicerelay.security SET restore_request = gen_random_uuid(), restore_pending = false, revision = DEFAULT;
    END IF;
    -- The restored schema may lack a foreign key.
    IF (SELECT format_version >= 7 FROM slicerelay.installation) THEN
        PERFORM slicerelay.declare_migration();
    END IF;
    -- After a dump and restore, the stored transaction ids and object ids belong to another cluster.
    IF (SELECT origin <> slicerelay.get_origin() FROM slicerelay.epoch ORDER BY first_horizon DESC LIMIT 1) THEN
        SET LOCAL lock_timeout = '200ms';
        TRUNCATE slicerelay.journal_0, slicerelay.journal_1, slicerelay.journal_2, slicerelay.journal_3;
        PERFORM slicerelay.mark_segment(segment) FROM generate_series(0, 3) segment;
        INSERT INTO slicerelay.epoch (id, first_horizon, origin)
        SELECT (slicerelay.generate_epoch()).id,
            greatest(max(number), (SELECT max(first_horizon) FROM slicerelay.epoch)) + 1, slicerelay.get_origin()
        FROM slicerelay.horizon;
        DELETE FROM slicerelay.horizon;
        DELETE FROM slicerelay.catalog_state;
        DELETE FROM slicerelay.journal_lease;
    END IF;
END $$
