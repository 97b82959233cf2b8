-- Detects that an office id denotes another row than the one for which its tokens were created. See docs/internals/capture.md.
-- A parameter named binding is a Bindings.BoundOfficeId.

-- office_row was read from the table at loaded_horizon, and has the change records up to tracked_horizon.
CREATE TABLE IF NOT EXISTS slicerelay.office_table (
    singleton boolean PRIMARY KEY DEFAULT true CHECK (singleton),
    table_id bigint NOT NULL,
    key_form text NOT NULL,
    storage_version text NOT NULL,
    column_version text NOT NULL,
    loaded_horizon bigint NOT NULL,
    tracked_horizon bigint NOT NULL
);

-- The fields of the change records of each leaf of the offices table. column_ids has NULL for a field that is not compared.
CREATE TABLE IF NOT EXISTS slicerelay.office_layout (
    relation oid,
    field_count integer,
    key_index integer NOT NULL,
    column_ids text[] NOT NULL,
    PRIMARY KEY (relation, field_count)
);

-- hashes maps each column id to the hash of its value. TRUNCATE writes no record, so it sets no deleted_horizon.
-- displaced_hashes are those that a reload has replaced with another office's, and may still insert under another id.
CREATE TABLE IF NOT EXISTS slicerelay.office_row (
    id text PRIMARY KEY,
    hashes jsonb NOT NULL,
    displaced_hashes jsonb,
    deleted_horizon bigint
);
ALTER TABLE slicerelay.office_row ENABLE ROW LEVEL SECURITY, ALTER id SET STATISTICS 0,
    ALTER hashes SET STATISTICS 0, ALTER hashes SET STORAGE MAIN,
    ALTER displaced_hashes SET STATISTICS 0, ALTER displaced_hashes SET STORAGE MAIN;

CREATE OR REPLACE FUNCTION slicerelay.normalize_office_id(id text, key_form text) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE key_form WHEN 'CASE_INSENSITIVE' THEN lower(id COLLATE "default") WHEN 'PADDED' THEN rtrim(id) ELSE id END
$$;

-- Whether two rows agree in every column that both have.
CREATE OR REPLACE FUNCTION slicerelay.has_equal_hashes(first_row jsonb, second_row jsonb) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
    SELECT first_row || second_row = second_row || first_row
$$;

CREATE OR REPLACE FUNCTION slicerelay.parse_office_row(row_text text, key_index integer, column_ids text[], key_form text)
RETURNS TABLE (id text, hashes jsonb) LANGUAGE sql STABLE AS $$
    SELECT slicerelay.normalize_office_id(
            regexp_replace(regexp_replace(min(field) FILTER (WHERE index = key_index), '^"|"$', '', 'g'),
                E'["\\\\](.)', E'\\1', 'g') COLLATE "default", key_form),
        coalesce(jsonb_object_agg(column_ids[index], hashtextextended(field, 0)) FILTER (WHERE column_ids[index] IS NOT NULL), '{}')
    FROM regexp_matches((left(substr(row_text, 2), -1) || ',') COLLATE "C", '(?:"[^"]*"|[^,"])*,', 'g') WITH ORDINALITY m(texts, index),
        left(texts[1], -1) field
$$;

-- A reload gives timestamps new values, and a generated column may only repeat the id, so neither has a column_id.
CREATE OR REPLACE FUNCTION slicerelay.list_office_fields(binding jsonb, relation oid)
RETURNS TABLE (index integer, name name, is_key boolean, column_id text) LANGUAGE sql STABLE AS $$
    SELECT (row_number() OVER (ORDER BY attnum))::integer, attname, attname = binding ->> 'columnName',
        CASE WHEN attname <> binding ->> 'columnName' AND attgenerated = ''
            AND atttypid NOT IN ('timestamp'::regtype, 'timestamptz'::regtype) THEN binding -> 'columnIds' ->> attname::text END
    FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped
$$;

CREATE OR REPLACE FUNCTION slicerelay.list_office_leaves(binding jsonb) RETURNS TABLE (relation oid, file_node oid)
LANGUAGE sql STABLE AS $$
    SELECT c.oid, relfilenode FROM slicerelay.list_relations((binding #>> '{attribute, relationId}')::oid) id
    JOIN pg_class c ON c.oid = id AND relkind = 'r'
$$;

-- Both change with a statement that can change ids without a record. TRUNCATE and VACUUM FULL change only the first.
CREATE OR REPLACE FUNCTION slicerelay.compute_office_versions(binding jsonb, OUT storage_version text, OUT column_version text)
LANGUAGE sql STABLE AS $$
    SELECT hashtextextended(concat(binding -> 'attribute', binding -> 'labels', array_agg(file_node ORDER BY relation)), 0)::text,
        hashtextextended(concat(binding -> 'attribute', binding -> 'labels', array_agg(concat(relation,
            ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = relation AND attnum > 0 ORDER BY attnum)) ORDER BY relation)), 0)::text
    FROM slicerelay.list_office_leaves(binding)
$$;

-- The hashes of the table's rows, by id.
CREATE OR REPLACE FUNCTION slicerelay.read_office_rows(binding jsonb, OUT office_rows jsonb) LANGUAGE plpgsql STABLE AS $$
DECLARE
    offices regclass := (binding #>> '{attribute, relationId}')::oid;
    layout record;
BEGIN
    SELECT string_agg(quote_ident(name), ', ' ORDER BY NOT is_key, index) AS names,
        array_agg(column_id ORDER BY NOT is_key, index) AS column_ids
    INTO layout FROM slicerelay.list_office_fields(binding, offices)
    WHERE is_key OR column_id IS NOT NULL AND has_column_privilege(offices, name, 'SELECT');
    EXECUTE format('SELECT coalesce(jsonb_object_agg(id, hashes), ''{}'')
        FROM (SELECT ROW(%s)::text FROM %s) office(row_text), slicerelay.parse_office_row(row_text, 1, $1, $2)', layout.names, offices)
    INTO office_rows USING layout.column_ids, binding ->> 'keyForm';
    -- A table that is rewritten after the snapshot looks empty.
    IF EXISTS (SELECT FROM slicerelay.list_office_leaves(binding) WHERE file_node IS DISTINCT FROM pg_relation_filenode(relation)) THEN
        RAISE serialization_failure;
    END IF;
-- A dropped relation has a number in place of its name.
EXCEPTION WHEN serialization_failure OR undefined_column OR syntax_error THEN
    RAISE serialization_failure USING MESSAGE = 'the offices table was altered concurrently';
END $$;

-- The ids whose stored or new row has more unique values in common with another id's row than with its own.
-- After a migration a tie suffices, and if some ids have replaced others, so does the lack of a unique value that stayed.
CREATE OR REPLACE FUNCTION slicerelay.find_moved_offices(new_rows jsonb, is_migration boolean) RETURNS SETOF text
LANGUAGE sql STABLE SET enable_nestloop = off AS $$
    WITH old_row AS (
        SELECT id, coalesce(displaced_hashes, hashes) AS hashes FROM slicerelay.office_row
        WHERE deleted_horizon IS NULL AND new_rows -> id IS NULL
        UNION ALL SELECT id, hashes FROM slicerelay.office_row WHERE new_rows -> id IS NOT NULL
    ), new_row(id, hashes) AS (
        SELECT * FROM jsonb_each(new_rows)
    ), unique_value AS (
        SELECT min(id) FILTER (WHERE NOT is_new) AS old_id, min(id) FILTER (WHERE is_new) AS new_id
        FROM (SELECT *, false FROM old_row UNION ALL SELECT *, true FROM new_row) office(id, hashes, is_new), jsonb_each_text(hashes)
        GROUP BY key, value HAVING count(*) = 2 AND count(*) FILTER (WHERE is_new) = 1
    ), score AS (
        SELECT id, coalesce(max(value_count) FILTER (WHERE old_id = new_id), 0) AS own_count,
            coalesce(max(value_count) FILTER (WHERE old_id <> new_id), 0) AS other_count
        FROM (SELECT old_id, new_id, count(*) AS value_count FROM unique_value GROUP BY 1, 2) pair, unnest(ARRAY[old_id, new_id]) id
        GROUP BY id
    )
    SELECT id FROM old_row LEFT JOIN score USING (id) WHERE CASE
        WHEN NOT is_migration THEN other_count > own_count AND new_rows -> id IS NOT NULL
        ELSE coalesce(other_count >= own_count, EXISTS (SELECT id FROM old_row EXCEPT SELECT id FROM new_row)
            AND EXISTS (SELECT id FROM new_row EXCEPT SELECT id FROM old_row)) END
$$;

-- The ids that a migration since the latest horizon may have given to other rows.
CREATE OR REPLACE FUNCTION slicerelay.find_renumbered_offices(binding jsonb) RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF EXISTS (
        SELECT FROM slicerelay.office_table t, slicerelay.compute_office_versions(binding) v
        WHERE table_id = (binding ->> 'tableId')::bigint AND t.storage_version <> v.storage_version AND t.column_version <> v.column_version
    ) THEN
        RETURN QUERY SELECT slicerelay.find_moved_offices(slicerelay.read_office_rows(binding), true);
    END IF;
END $$;

-- Suspends the tokens that the office had at earlier_horizon, or before the commit of insert_xid, however its row changes later.
CREATE OR REPLACE FUNCTION slicerelay.suspend_tokens(reused_id text, earlier_horizon bigint, insert_xid xid8) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF to_regclass('slicerelay.credential') IS NOT NULL THEN
        UPDATE slicerelay.credential SET absent_since = slicerelay.get_reuse_marker() FROM slicerelay.office_table
        WHERE slicerelay.normalize_office_id(office_id, key_form) = reused_id AND NOT slicerelay.is_suspended(office_exists, absent_since)
            AND (first_horizon <= earlier_horizon OR NOT pg_visible_in_snapshot(insert_xid, created_snapshot));
    END IF;
END $$;

-- The absent_since of a token whose id was reused.
CREATE OR REPLACE FUNCTION slicerelay.get_reuse_marker() RETURNS timestamptz LANGUAGE sql IMMUTABLE AS $$
    SELECT to_timestamp(1)
$$;

-- Runs in the transaction that appends a catalog state.
CREATE OR REPLACE FUNCTION slicerelay.record_office_table() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    binding jsonb := (SELECT bindings::json -> 'officeId' FROM slicerelay.installation);
    latest_horizon bigint := (SELECT max(number) FROM slicerelay.horizon);
    versions record := slicerelay.compute_office_versions(binding);
    stored slicerelay.office_table := (SELECT t FROM slicerelay.office_table t WHERE table_id = (binding ->> 'tableId')::bigint);
    office_rows jsonb;
BEGIN
    IF stored IS NULL THEN
        DELETE FROM slicerelay.office_table;
        DELETE FROM slicerelay.office_layout;
        DELETE FROM slicerelay.office_row;
        INSERT INTO slicerelay.office_table VALUES (true, (binding ->> 'tableId')::bigint, '', '', '', latest_horizon, latest_horizon)
        RETURNING * INTO stored;
    END IF;
    IF (stored.storage_version, stored.column_version) <> (versions.storage_version, versions.column_version) THEN
        UPDATE slicerelay.office_table
        SET storage_version = versions.storage_version, column_version = versions.column_version, key_form = binding ->> 'keyForm';
    END IF;
    IF stored.storage_version <> versions.storage_version AND stored.column_version <> versions.column_version
        OR stored.key_form <> binding ->> 'keyForm'
    THEN
        office_rows := slicerelay.read_office_rows(binding);
        PERFORM slicerelay.suspend_tokens(id, deleted_horizon, NULL) FROM slicerelay.office_row
        WHERE deleted_horizon IS NOT NULL AND NOT slicerelay.has_equal_hashes(hashes, office_rows -> id);
        DELETE FROM slicerelay.office_row WHERE deleted_horizon IS NULL AND office_rows <> '{}' OR office_rows -> id IS NOT NULL;
        INSERT INTO slicerelay.office_row (id, hashes) SELECT * FROM jsonb_each(office_rows);
        UPDATE slicerelay.office_table SET loaded_horizon = latest_horizon;
    ELSIF stored.storage_version <> versions.storage_version THEN
        UPDATE slicerelay.office_row SET displaced_hashes = NULL WHERE displaced_hashes IS NOT NULL;
    END IF;
    DELETE FROM slicerelay.office_layout WHERE relation NOT IN (SELECT unnest(relations) FROM slicerelay.catalog_state);
    INSERT INTO slicerelay.office_layout
    SELECT relation, count(*)::integer, min(index) FILTER (WHERE is_key), array_agg(column_id ORDER BY index)
    FROM slicerelay.list_office_leaves(binding), slicerelay.list_office_fields(binding, relation) GROUP BY relation
    EXCEPT TABLE slicerelay.office_layout
    ON CONFLICT (relation, field_count) DO UPDATE SET key_index = excluded.key_index, column_ids = excluded.column_ids;
END $$;

-- For each version of a row in a batch, how often it was added minus how often it was removed: by any record (net_count), and by
-- one that inserts or deletes the row or changes its id (insert_count). The order of records is unknown, as in NetChange.java.
CREATE OR REPLACE FUNCTION slicerelay.count_office_versions(earlier pg_snapshot, later pg_snapshot, key_form text)
RETURNS TABLE (id text, hashes jsonb, net_count bigint, insert_count bigint, last_xid xid8, insert_xid xid8) LANGUAGE sql STABLE AS $$
    WITH change AS MATERIALIZED (
        SELECT * FROM slicerelay.read_batch(earlier, later) WHERE relation = ANY (ARRAY(SELECT relation FROM slicerelay.office_layout))
    )
    SELECT id, hashes, sum(sign), coalesce(sum(sign) FILTER (WHERE NOT keeps_id), 0), max(xid),
        max(xid) FILTER (WHERE sign > 0 AND NOT keeps_id)
    FROM change, LATERAL (
        SELECT id, hashes, sign, count(*) OVER (PARTITION BY id) = 2 AS keeps_id
        FROM (VALUES (old_row, -1), (new_row, 1)) image(row_text, sign), LATERAL (
            SELECT count(*) AS actual_count FROM regexp_matches((row_text || ',') COLLATE "C", '(?:"[^"]*"|[^,"])*,', 'g')
        ) fields, LATERAL (
            SELECT * FROM slicerelay.office_layout l WHERE l.relation = change.relation
            ORDER BY abs(field_count - actual_count), field_count LIMIT 1
        ) layout, slicerelay.parse_office_row(row_text, key_index, column_ids, key_form)
        WHERE row_text IS NOT NULL AND id IS NOT NULL
    ) image
    GROUP BY id, hashes
$$;

-- Applies the records up to end_horizon, once for all relays. The caller knows that none is missing up to start_horizon.
CREATE OR REPLACE FUNCTION slicerelay.apply_office_records(start_horizon bigint, end_horizon bigint) RETURNS void LANGUAGE plpgsql
SET enable_seqscan = off SET enable_bitmapscan = off AS $$
DECLARE
    stored slicerelay.office_table;
    earlier slicerelay.horizon;
    later slicerelay.horizon;
    reuse record;
BEGIN
    SELECT * INTO stored FROM slicerelay.office_table WHERE tracked_horizon < end_horizon FOR UPDATE;
    SELECT * INTO earlier FROM slicerelay.horizon WHERE number >= greatest(start_horizon, stored.tracked_horizon) ORDER BY number LIMIT 1;
    SELECT * INTO later FROM slicerelay.horizon WHERE number <= end_horizon ORDER BY number DESC LIMIT 1;
    IF stored IS NULL OR (earlier.number < later.number) IS NOT TRUE THEN
        RETURN;
    END IF;
    FOR reuse IN
        WITH version AS MATERIALIZED (
            SELECT * FROM slicerelay.count_office_versions(earlier.snapshot, later.snapshot, stored.key_form)
        ), outcome AS MATERIALIZED (
            SELECT DISTINCT ON (id) * FROM (SELECT *, sum(net_count) OVER (PARTITION BY id) AS row_count FROM version) counted
            WHERE later.number > stored.loaded_horizon AND CASE WHEN row_count < 0 THEN net_count < 0 ELSE net_count > 0 END
            ORDER BY id, last_xid DESC
        ), unpaired AS MATERIALIZED (
            SELECT id, hashes, insert_count, insert_xid FROM version WHERE insert_count <> 0
            UNION ALL SELECT id, hashes, -1, NULL FROM slicerelay.office_row
            WHERE id = ANY (ARRAY(SELECT id FROM version)) AND deleted_horizon IS NOT NULL
        ), pair AS MATERIALIZED (
            SELECT id, inserted.insert_xid, inserted.hashes AS new_hashes, deleted.hashes AS old_hashes
            FROM unpaired inserted JOIN unpaired deleted USING (id) WHERE inserted.insert_count > 0 AND deleted.insert_count < 0
        ), reloaded_column AS MATERIALIZED (
            -- A column that changes in most offices at once, and in at least two, identifies none of them.
            SELECT key FROM pair, jsonb_each(new_hashes) WHERE value <> old_hashes -> key GROUP BY key
            HAVING count(DISTINCT id) > greatest(1, (
                SELECT count(*) / 2 FROM slicerelay.office_row WHERE deleted_horizon IS NULL OR id IN (SELECT id FROM pair)))
        ), moved AS MATERIALIZED (
            SELECT slicerelay.find_moved_offices(jsonb_object_agg(id, hashes), false) AS id FROM outcome
            WHERE row_count >= 0 AND id IN (SELECT id FROM version WHERE insert_count > 0)
            HAVING bool_or(EXISTS (SELECT FROM slicerelay.office_row r WHERE r.id = outcome.id))
        ), saved AS (
            INSERT INTO slicerelay.office_row AS r (id, hashes, deleted_horizon)
            SELECT id, hashes, CASE WHEN row_count < 0 THEN later.number END FROM outcome
            ON CONFLICT (id) DO UPDATE SET hashes = excluded.hashes, deleted_horizon = excluded.deleted_horizon,
                displaced_hashes = CASE WHEN r.id IN (TABLE moved) THEN r.hashes END
        )
        SELECT id, insert_xid FROM pair GROUP BY id, insert_xid, new_hashes
        HAVING NOT bool_or(slicerelay.has_equal_hashes(new_hashes - ARRAY(TABLE reloaded_column), old_hashes))
        UNION SELECT id, insert_xid FROM version WHERE id IN (TABLE moved)
    LOOP
        PERFORM slicerelay.suspend_tokens(reuse.id, earlier.number, reuse.insert_xid);
    END LOOP;
    UPDATE slicerelay.office_table SET tracked_horizon = later.number;
END $$;

-- As apply_office_records. The result changes whenever the reuse of an id suspends a token.
CREATE OR REPLACE FUNCTION slicerelay.track_office_rows(start_horizon bigint, end_horizon bigint) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    PERFORM slicerelay.apply_office_records(start_horizon, least(loaded_horizon, end_horizon)) FROM slicerelay.office_table;
    PERFORM slicerelay.apply_office_records(start_horizon, end_horizon);
    IF to_regclass('slicerelay.credential') IS NULL THEN
        RETURN '';
    END IF;
    RETURN (
        SELECT coalesce(sum(uuid_hash_extended(uid, reinstatement_count))::text, '') FROM slicerelay.credential
        WHERE absent_since = slicerelay.get_reuse_marker());
END $$;
