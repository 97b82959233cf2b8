-- Applies the change records of the offices table to the tables of create-office-tracking.sql.

-- The signature of format version 5.
DROP FUNCTION IF EXISTS slicerelay.count_office_versions(pg_snapshot, pg_snapshot, text);

-- For each version of a row in a batch, how often it was added minus how often it was removed: by any record (net_count), and by
-- one that inserts or deletes the row or changes its id (insert_count). The order of records is unknown, as in NetChange.java.
-- deleted_id_count is the number of ids that the transaction delete_xid deleted. An UPDATE changed the id from previous_id, or to next_id.
-- Equal images cancel out before they are hashed, so the intermediate versions of a row cost little.
CREATE OR REPLACE FUNCTION slicerelay.count_office_versions(earlier pg_snapshot, later pg_snapshot, horizons int8range, key_form text)
RETURNS TABLE (id text, hashes jsonb, net_count bigint, insert_count bigint, last_xid xid8, insert_xid xid8, insert_xids xid8[],
    delete_xid xid8, deleted_id_count bigint, previous_id text, next_id text)
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off SET work_mem = '32MB' AS $$
#variable_conflict use_column
BEGIN
    RETURN QUERY WITH layout AS MATERIALIZED (
        SELECT *, count(*) OVER (PARTITION BY relation) > 1 AS is_ambiguous FROM slicerelay.office_layout
        WHERE int8range(first_horizon, end_horizon) && horizons
    ), change AS MATERIALIZED (
        SELECT xid, relation, old_row, new_row, old_key, new_key, (old_key = new_key) IS TRUE AS keeps_id FROM (
            SELECT *, slicerelay.split_fields(old_row) AS old_fields, slicerelay.split_fields(new_row) AS new_fields
            FROM slicerelay.read_batch(earlier, later) WHERE relation = ANY (ARRAY(SELECT relation FROM layout)) OFFSET 0
        ) record, LATERAL (
            SELECT old_fields[key_index] AS old_key, new_fields[key_index] AS new_key FROM layout WHERE layout.relation = record.relation
            ORDER BY abs(field_count - cardinality(coalesce(old_fields, new_fields))), old_fields[key_index] <> new_fields[key_index], first_horizon
            LIMIT 1
        ) keys
    ), deletion AS MATERIALIZED (
        SELECT jsonb_object_agg(xid::text, id_count) AS id_counts
        FROM (SELECT xid, count(DISTINCT old_key COLLATE "C") AS id_count FROM change WHERE new_row IS NULL GROUP BY xid) counted
    ), image AS MATERIALIZED (
        SELECT relation, slicerelay.split_fields(row_text) COLLATE "default" AS fields, sum(sign) AS net_count,
            coalesce(sum(sign) FILTER (WHERE NOT keeps_id), 0) AS insert_count, max(xid) AS last_xid,
            max(xid) FILTER (WHERE sign > 0 AND NOT keeps_id) AS insert_xid,
            string_agg(xid::text, ',') FILTER (WHERE sign > 0 AND NOT keeps_id) AS insert_xids,
            max(xid) FILTER (WHERE sign < 0 AND NOT keeps_id) AS delete_xid,
            min(old_key) FILTER (WHERE sign > 0 AND NOT keeps_id) AS previous_key,
            min(new_key) FILTER (WHERE sign < 0 AND NOT keeps_id) AS next_key
        FROM (SELECT *, old_row COLLATE "C" AS row_text, -1 AS sign FROM change UNION ALL SELECT *, new_row COLLATE "C", 1 FROM change) signed
        WHERE row_text IS NOT NULL GROUP BY relation, row_text
        HAVING sum(sign) <> 0 OR sum(sign) FILTER (WHERE NOT keeps_id) <> 0 OR bool_or(old_key <> new_key)
    )
    SELECT id, hashes, sum(net_count)::bigint, sum(insert_count)::bigint, max(last_xid), max(insert_xid),
        string_to_array(string_agg(insert_xids, ','), ',')::xid8[], max(delete_xid), ((TABLE deletion) ->> max(delete_xid)::text)::bigint,
        slicerelay.parse_office_id(min(previous_key), key_form), slicerelay.parse_office_id(min(next_key), key_form)
    FROM image, LATERAL (
        -- A record does not name its layout. Among those with its number of fields, the known values of its row decide.
        SELECT parsed.* FROM layout, slicerelay.parse_office_row(fields, key_index, column_ids, key_form) parsed
        WHERE layout.relation = image.relation
        ORDER BY abs(field_count - cardinality(fields)), CASE WHEN is_ambiguous THEN (
            SELECT (SELECT count(*) FROM jsonb_each(parsed.hashes) WHERE value = r.hashes -> key)
            FROM slicerelay.office_row r WHERE r.id = parsed.id) END DESC NULLS LAST, first_horizon * sign(net_count) DESC
        LIMIT 1
    ) parsed
    WHERE id IS NOT NULL GROUP BY id, hashes;
END $$;

-- Applies one transaction that inserted ids whose rows no record had deleted, so a TRUNCATE or a swap had removed them.
-- similarities has the result of compute_similarity by id, and insert_xids the transaction of each other insertion in the batch.
CREATE OR REPLACE FUNCTION slicerelay.apply_office_reload(
    reload_xid xid8, similarities jsonb, insert_xids jsonb, earlier_horizon bigint, later_horizon bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    ids text[] := ARRAY(SELECT jsonb_object_keys(similarities));
BEGIN
    PERFORM slicerelay.suspend_tokens(jsonb_agg(jsonb_build_object('id', id, 'horizon', earlier_horizon, 'insert_xid', reload_xid)))
    FROM slicerelay.office_row WHERE id = ANY (ids) AND omitted_horizon IS NOT NULL
        AND (similarities ->> id)::integer < least(required_similarity, CASE WHEN cardinality(ids) > 1 THEN 2 END);
    -- A row that was not known to be absent proves a new TRUNCATE.
    IF EXISTS (SELECT FROM slicerelay.office_row WHERE id = ANY (ids) AND omitted_horizon IS NULL) THEN
        PERFORM slicerelay.mark_omitted_offices(
            ids || ARRAY(SELECT key FROM jsonb_each_text(insert_xids) WHERE value::xid8 >= reload_xid), later_horizon);
    END IF;
    UPDATE slicerelay.office_row SET omitted_horizon = NULL WHERE id = ANY (ids) AND omitted_horizon IS NOT NULL;
END $$;

-- Applies the records up to end_horizon, once for all relays. The caller knows that none is missing up to start_horizon.
CREATE OR REPLACE FUNCTION slicerelay.apply_office_records(start_horizon bigint, end_horizon bigint) RETURNS void LANGUAGE plpgsql
SET jit = off SET work_mem = '32MB' AS $$
DECLARE
    stored slicerelay.office_table;
    earlier slicerelay.horizon;
    later slicerelay.horizon;
    -- Whether office_row has the rows after the batch instead of those before it.
    is_loaded boolean;
    has_changes boolean;
    reuses jsonb;
    reloads jsonb;
    other_insert_xids jsonb;
    reload record;
BEGIN
    SELECT * INTO stored FROM slicerelay.office_table WHERE tracked_horizon < end_horizon FOR UPDATE;
    SELECT * INTO earlier FROM slicerelay.horizon WHERE number >= greatest(start_horizon, stored.tracked_horizon) ORDER BY number LIMIT 1;
    is_loaded := earlier.number < stored.loaded_horizon;
    -- office_row cannot keep a state before loaded_horizon, so the records up to there form one batch.
    SELECT * INTO later FROM slicerelay.horizon WHERE number <= CASE WHEN is_loaded THEN stored.loaded_horizon ELSE end_horizon END
    ORDER BY number DESC LIMIT 1;
    IF stored IS NULL OR (earlier.number < later.number) IS NOT TRUE THEN
        RETURN;
    END IF;
    WITH office_count AS MATERIALIZED (
        SELECT count(*) FROM slicerelay.office_row WHERE deleted_horizon IS NULL AND (omitted_horizon <= earlier.number) IS NOT TRUE
    ), version AS MATERIALIZED (
        -- A transaction that deletes all rows begins a reload, which may change some of their values.
        SELECT *, sum(net_count) OVER (PARTITION BY id) AS row_count, min(next_id) OVER (PARTITION BY id) AS new_id,
            bool_or(insert_count > 0) OVER (PARTITION BY id) AS is_inserted,
            CASE WHEN coalesce(deleted_id_count, 0) < 2 THEN 3 WHEN deleted_id_count < (TABLE office_count) THEN 3 ELSE 2 END AS required_similarity,
            (SELECT r FROM slicerelay.office_row r WHERE r.id = v.id) AS stored_row
        FROM slicerelay.count_office_versions(earlier.snapshot, later.snapshot, int8range(earlier.number, later.number, '[]'), stored.key_form) v
    ), outcome AS MATERIALIZED (
        SELECT DISTINCT ON (id) *, is_loaded AND (stored_row).id IS NOT NULL
            AND coalesce((stored_row).deleted_horizon, (stored_row).omitted_horizon) IS NULL AS has_loaded_row
        FROM version WHERE CASE WHEN row_count < 0 THEN net_count < 0 ELSE net_count > 0 END ORDER BY id, last_xid DESC
    ), deleted AS MATERIALIZED (
        SELECT DISTINCT ON (id) * FROM (
            SELECT id, hashes, delete_xid, required_similarity FROM version WHERE insert_count < 0
            UNION ALL SELECT id, (stored_row).hashes, NULL, (stored_row).required_similarity FROM version WHERE (stored_row).deleted_horizon IS NOT NULL
        ) candidate ORDER BY id, delete_xid NULLS FIRST
    ), pair AS MATERIALIZED (
        SELECT id, insert_xid, inserted.hashes AS new_hashes, deleted.hashes AS old_hashes, delete_xid, required_similarity FROM (
            SELECT id, hashes, insert_xid FROM version WHERE insert_count > 0
            -- A swap has inserted the row without a record.
            UNION ALL SELECT id, (stored_row).hashes, last_xid FROM outcome WHERE row_count < 0 AND has_loaded_row
        ) inserted JOIN deleted USING (id)
    ), reloaded_column AS MATERIALIZED (
        -- A column that a reload changes in most offices, and in at least two, identifies none of them.
        SELECT key FROM pair, jsonb_each(new_hashes) WHERE required_similarity < 3 AND value <> old_hashes -> key GROUP BY key
        HAVING count(DISTINCT id) > greatest(1, (
            SELECT count(*) / 2 FROM slicerelay.office_row WHERE coalesce(deleted_horizon, omitted_horizon) IS NULL OR id IN (SELECT id FROM pair)))
    ), old_shared AS MATERIALIZED (
        SELECT slicerelay.list_shared_values('{}')
    ), new_shared AS MATERIALIZED (
        SELECT slicerelay.list_shared_values(jsonb_object_agg(id, hashes)) FROM outcome
    ), reinserted AS MATERIALIZED (
        SELECT id, insert_xids, slicerelay.compute_similarity(
            (stored_row).hashes, hashes, (TABLE old_shared), (TABLE new_shared), stored.default_column_ids) AS similarity
        FROM version
        WHERE NOT is_loaded AND row_count > 0 AND insert_count > 0 AND (stored_row).id IS NOT NULL AND (stored_row).deleted_horizon IS NULL
    ), moved AS MATERIALIZED (
        SELECT slicerelay.find_moved_offices(jsonb_object_agg(id, hashes), false) AS id FROM outcome
        WHERE NOT is_loaded AND row_count >= 0 AND id IN (SELECT id FROM version WHERE insert_count > 0)
        HAVING bool_or((stored_row).id IS NOT NULL)
        UNION SELECT id FROM version WHERE is_loaded AND insert_count > 0 AND (stored_row).displaced_hashes IS NOT NULL
    ), saved AS (
        INSERT INTO slicerelay.office_row AS r (id, hashes, deleted_horizon, omitted_horizon, required_similarity, next_id, insertion_id)
        SELECT id, hashes, CASE WHEN row_count < 0 THEN later.number END, CASE WHEN row_count > 0 THEN (stored_row).omitted_horizon END,
            coalesce(CASE WHEN row_count > 0 THEN (stored_row).required_similarity END, required_similarity), CASE WHEN row_count < 0 THEN new_id END,
            CASE WHEN is_inserted THEN gen_random_uuid() ELSE (stored_row).insertion_id END
        FROM outcome WHERE NOT is_loaded OR row_count < 0 AND NOT has_loaded_row
        ON CONFLICT (id) DO UPDATE SET (hashes, deleted_horizon, omitted_horizon, required_similarity, next_id, insertion_id, displaced_hashes)
            = (excluded.hashes, excluded.deleted_horizon, excluded.omitted_horizon, excluded.required_similarity, excluded.next_id,
                excluded.insertion_id, CASE WHEN r.id IN (TABLE moved) THEN r.hashes END)
    ), reuse AS (
        SELECT id, insert_xid FROM pair
        WHERE slicerelay.compute_similarity(old_hashes, new_hashes, (TABLE old_shared), (TABLE new_shared), stored.default_column_ids) < required_similarity
            AND (required_similarity = 3 OR slicerelay.compute_similarity(old_hashes, new_hashes, (TABLE old_shared), (TABLE new_shared),
                stored.default_column_ids || ARRAY(TABLE reloaded_column)) < CASE WHEN insert_xid = delete_xid THEN 2 ELSE 3 END)
        UNION SELECT id, insert_xid FROM version WHERE id IN (TABLE moved)
        -- Among equal rows, only the ids in the records show that one has taken another's id instead of returning to its own.
        UNION SELECT id, insert_xid FROM version WHERE CASE
            WHEN previous_id <> id AND slicerelay.has_equal_hashes((stored_row).hashes, hashes)
                AND (previous_id IS DISTINCT FROM coalesce((stored_row).next_id, new_id) OR (stored_row).deleted_horizon IS NULL
                    AND EXISTS (SELECT FROM slicerelay.office_row r WHERE r.id = previous_id AND deleted_horizon IS NULL))
            THEN EXISTS (
                SELECT FROM slicerelay.office_row r WHERE deleted_horizon IS NULL AND slicerelay.has_equal_hashes(r.hashes, version.hashes) OFFSET 1) END
    )
    SELECT (SELECT jsonb_agg(jsonb_build_object('id', id, 'horizon', earlier.number, 'insert_xid', insert_xid)) FROM reuse), (
        SELECT jsonb_object_agg(xid::text, similarities) FROM (
            SELECT xid, jsonb_object_agg(id, similarity) AS similarities FROM reinserted, unnest(insert_xids) xid GROUP BY xid) grouped), (
        SELECT jsonb_object_agg(id, insert_xid ORDER BY insert_xid) FROM version WHERE insert_count > 0 AND id NOT IN (SELECT id FROM reinserted)),
        EXISTS (TABLE outcome)
    INTO reuses, reloads, other_insert_xids, has_changes;
    PERFORM slicerelay.suspend_tokens(reuses);
    FOR reload IN SELECT key::xid8 AS xid, value AS similarities FROM jsonb_each(reloads) ORDER BY 1 LOOP
        PERFORM slicerelay.apply_office_reload(reload.xid, reload.similarities, other_insert_xids, earlier.number, later.number);
    END LOOP;
    UPDATE slicerelay.office_table SET tracked_horizon = later.number, changed_at = CASE WHEN has_changes THEN clock_timestamp() ELSE changed_at END;
    IF is_loaded THEN
        UPDATE slicerelay.office_row SET displaced_hashes = NULL
        WHERE displaced_hashes IS NOT NULL AND id NOT IN (SELECT value ->> 'id' FROM jsonb_array_elements(reuses));
        PERFORM slicerelay.apply_office_records(start_horizon, end_horizon);
    END IF;
END $$;

-- As apply_office_records. The result changes whenever the reuse of an id suspends a token, or accept-history restores tokens.
CREATE OR REPLACE FUNCTION slicerelay.track_office_rows(start_horizon bigint, end_horizon bigint) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    PERFORM slicerelay.apply_office_records(start_horizon, end_horizon);
    IF to_regclass('slicerelay.credential') IS NULL THEN
        RETURN '';
    END IF;
    RETURN (
        SELECT concat(sum(uuid_hash_extended(uid, reinstatement_count)), (SELECT restore_request FROM slicerelay.security)) FROM slicerelay.credential
        WHERE absent_since = slicerelay.get_reuse_marker());
END $$;
