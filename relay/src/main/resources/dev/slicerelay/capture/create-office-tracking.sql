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
-- default_column_ids: the columns in which an INSERT can generate a number, a date or a uuid.
-- changed_at: when office_row last changed. See read-revision.sql.
ALTER TABLE slicerelay.office_table ADD COLUMN IF NOT EXISTS key_version text NOT NULL DEFAULT '',
    ADD COLUMN IF NOT EXISTS default_column_ids text[] NOT NULL DEFAULT '{}', ADD COLUMN IF NOT EXISTS changed_at timestamptz;

-- The fields of the change records of each leaf of the offices table. column_ids has NULL for a field that is not compared.
CREATE TABLE IF NOT EXISTS slicerelay.office_layout (
    relation oid,
    field_count integer,
    key_index integer NOT NULL,
    column_ids text[] NOT NULL
);
-- The leaf had this layout from first_horizon to before end_horizon.
ALTER TABLE slicerelay.office_layout ADD COLUMN IF NOT EXISTS first_horizon bigint NOT NULL DEFAULT 0,
    ADD COLUMN IF NOT EXISTS end_horizon bigint,
    DROP CONSTRAINT IF EXISTS office_layout_pkey, ADD CONSTRAINT office_layout_pkey PRIMARY KEY (relation, field_count, first_horizon);

-- hashes maps each column id to the hash of its value. TRUNCATE writes no record, so it sets no deleted_horizon.
-- displaced_hashes are those that a reload has replaced with another office's, and may still insert under another id.
CREATE TABLE IF NOT EXISTS slicerelay.office_row (
    id text PRIMARY KEY,
    hashes jsonb NOT NULL,
    displaced_hashes jsonb,
    deleted_horizon bigint
);
-- omitted_horizon: a reload or a swap has left the row out, without a record.
-- required_similarity: the least result of compute_similarity with which a deleted or omitted row keeps its tokens.
-- next_id: the id that an UPDATE gave to the row, which counts as its deletion.
-- insertion_id: identifies the row's insertion in every history of the source. It is NULL for the rows that init found.
ALTER TABLE slicerelay.office_row ADD COLUMN IF NOT EXISTS omitted_horizon bigint, ADD COLUMN IF NOT EXISTS insertion_id uuid,
    ADD COLUMN IF NOT EXISTS required_similarity integer NOT NULL DEFAULT 3, ADD COLUMN IF NOT EXISTS next_id text;
ALTER TABLE slicerelay.office_row ENABLE ROW LEVEL SECURITY, ALTER id SET STATISTICS 0, ALTER next_id SET STATISTICS 0,
    ALTER hashes SET STATISTICS 0, ALTER hashes SET STORAGE MAIN,
    ALTER displaced_hashes SET STATISTICS 0, ALTER displaced_hashes SET STORAGE MAIN;

CREATE OR REPLACE FUNCTION slicerelay.normalize_office_id(id text, key_form text) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE key_form WHEN 'CASE_INSENSITIVE' THEN lower(id COLLATE "default") WHEN 'PADDED' THEN rtrim(id) ELSE id END
$$;

-- Whether two rows agree in every column that both have.
CREATE OR REPLACE FUNCTION slicerelay.has_equal_hashes(first_row jsonb, second_row jsonb) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
    SELECT first_row || second_row = second_row || first_row
$$;

-- The values that several ids have, in office_row or new_rows, and that therefore identify no office.
CREATE OR REPLACE FUNCTION slicerelay.list_shared_values(new_rows jsonb) RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT coalesce(jsonb_object_agg(key || ' ' || value, true), '{}') FROM (
        SELECT key, value
        FROM (SELECT id, hashes FROM slicerelay.office_row WHERE next_id IS NULL UNION ALL SELECT * FROM jsonb_each(new_rows)) office,
            jsonb_each_text(hashes)
        GROUP BY key, value HAVING min(id) <> max(id)) shared
$$;

-- Compares two rows of one id by their identifying values, which are those outside old_shared and new_shared.
-- 3: the rows are equal, or some of those values have stayed and none has changed. 2: no more have changed than stayed.
-- 1: some have stayed. 0: all have changed. A change in one of ignored_column_ids does not count.
CREATE OR REPLACE FUNCTION slicerelay.compute_similarity(
    old_row jsonb, new_row jsonb, old_shared jsonb, new_shared jsonb, ignored_column_ids text[])
RETURNS integer LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    column_id text;
    kept_count integer := 0;
    changed_count integer := 0;
BEGIN
    IF slicerelay.has_equal_hashes(old_row, new_row) THEN
        RETURN 3;
    END IF;
    FOR column_id IN SELECT jsonb_object_keys(old_row) LOOP
        IF old_row -> column_id = new_row -> column_id THEN
            kept_count := kept_count + (old_shared -> concat(column_id, ' ', old_row ->> column_id) IS NULL)::integer;
        ELSIF new_row -> column_id IS NOT NULL AND column_id <> ALL (ignored_column_ids) THEN
            changed_count := changed_count + (old_shared -> concat(column_id, ' ', old_row ->> column_id) IS NULL
                OR new_shared -> concat(column_id, ' ', new_row ->> column_id) IS NULL)::integer;
        END IF;
    END LOOP;
    RETURN CASE WHEN changed_count = 0 AND kept_count > 0 THEN 3 WHEN changed_count <= kept_count THEN 2 ELSE least(kept_count, 1) END;
END $$;

-- The fields of a row's text, with their quotes. The second pattern is much slower, and only a comma within a value needs it.
CREATE OR REPLACE FUNCTION slicerelay.split_fields(row_text text) RETURNS text[] LANGUAGE plpgsql IMMUTABLE STRICT AS $$
DECLARE
    content text COLLATE "C" := left(substr(row_text, 2), -1);
BEGIN
    IF content ~ '^(?:"[^",]*"|[^"])*$' THEN
        RETURN string_to_array(content, ',');
    END IF;
    RETURN ARRAY(SELECT left((regexp_matches(content || ',', '(?:"[^"]*"|[^,"])*,', 'g'))[1], -1));
END $$;

CREATE OR REPLACE FUNCTION slicerelay.parse_office_id(field text, key_form text) RETURNS text LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    IF starts_with(field, '"') THEN
        field := regexp_replace(left(substr(field, 2), -1), E'["\\\\](.)', E'\\1', 'g');
    END IF;
    RETURN slicerelay.normalize_office_id(field, key_form);
END $$;

DROP FUNCTION IF EXISTS slicerelay.parse_office_row(text, integer, text[], text);
CREATE OR REPLACE FUNCTION slicerelay.parse_office_row(fields text[], key_index integer, column_ids text[], key_form text)
RETURNS TABLE (id text, hashes jsonb) LANGUAGE sql STABLE AS $$
    SELECT slicerelay.parse_office_id(fields[key_index], key_form), coalesce(jsonb_object_agg(column_id, hashtextextended(field, 0)), '{}')
    FROM (SELECT unnest(fields), unnest(column_ids)) value(field, column_id) WHERE field IS NOT NULL AND column_id IS NOT NULL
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

-- Changes with the table's leaves and with the definition of the id column. While it stays the same, no rewrite changes an id.
CREATE OR REPLACE FUNCTION slicerelay.compute_key_version(binding jsonb) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT hashtextextended(concat(binding -> 'attribute', binding -> 'labels', array_agg(relation || '/' || a.xmin ORDER BY relation)), 0)::text
    FROM slicerelay.list_office_leaves(binding) JOIN pg_attribute a ON attrelid = relation AND attname = binding ->> 'columnName'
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
        FROM (SELECT slicerelay.split_fields(ROW(%s)::text) FROM %s OFFSET 0) office(fields), slicerelay.parse_office_row(fields, 1, $1, $2)',
        layout.names, offices)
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
        WHERE deleted_horizon IS NULL AND new_rows -> id IS NULL AND (omitted_horizon IS NULL OR NOT is_migration)
        UNION ALL SELECT id, hashes FROM slicerelay.office_row WHERE new_rows -> id IS NOT NULL AND (omitted_horizon IS NULL OR NOT is_migration)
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
DECLARE
    stored slicerelay.office_table := (SELECT t FROM slicerelay.office_table t WHERE table_id = (binding ->> 'tableId')::bigint);
    versions record := slicerelay.compute_office_versions(binding);
    office_rows jsonb;
    moved_ids text[];
BEGIN
    IF stored IS NULL OR stored.storage_version = versions.storage_version OR stored.column_version = versions.column_version
        OR stored.key_version = slicerelay.compute_key_version(binding)
    THEN
        RETURN;
    END IF;
    office_rows := slicerelay.read_office_rows(binding);
    moved_ids := ARRAY(SELECT slicerelay.find_moved_offices(office_rows, true));
    -- An update that office_row lacks may explain the values. Searching a larger journal could exceed the compiler's timeout.
    IF moved_ids <> '{}' AND (SELECT sum(page_count) FROM slicerelay.segment_size) < 8192 THEN
        moved_ids := ARRAY(
            SELECT unnest(moved_ids)
            EXCEPT SELECT id
            FROM (SELECT * FROM slicerelay.horizon WHERE number >= stored.tracked_horizon ORDER BY number LIMIT 1) earlier,
                slicerelay.count_office_versions(snapshot, pg_current_snapshot(), int8range(number, NULL), stored.key_form)
            WHERE net_count > 0 AND insert_count = 0 AND slicerelay.has_equal_hashes(hashes, office_rows -> id));
    END IF;
    RETURN QUERY SELECT unnest(moved_ids);
END $$;

-- reuses is NULL, or an array of objects. Each suspends the tokens that the office id had at horizon, or before the commit of
-- insert_xid, however its row changes later. Only the snapshot of a restored token precedes transaction 2.
DROP FUNCTION IF EXISTS slicerelay.suspend_tokens(text, bigint, xid8);
CREATE OR REPLACE FUNCTION slicerelay.suspend_tokens(reuses jsonb) RETURNS void LANGUAGE plpgsql SET enable_nestloop = off AS $$
BEGIN
    IF reuses IS NOT NULL AND to_regclass('slicerelay.credential') IS NOT NULL THEN
        UPDATE slicerelay.credential SET absent_since = slicerelay.get_reuse_marker()
        FROM jsonb_to_recordset(reuses) AS reuse(id text, horizon bigint, insert_xid xid8)
        WHERE slicerelay.normalize_office_id(office_id, (SELECT key_form FROM slicerelay.office_table)) = reuse.id
            AND NOT slicerelay.is_suspended(office_exists, absent_since)
            AND (first_horizon <= horizon OR NOT pg_visible_in_snapshot(coalesce(insert_xid, '2'), created_snapshot));
    END IF;
END $$;

-- The absent_since of a token whose id was reused.
CREATE OR REPLACE FUNCTION slicerelay.get_reuse_marker() RETURNS timestamptz LANGUAGE sql IMMUTABLE AS $$
    SELECT to_timestamp(1)
$$;

-- Marks the rows that a reload or a swap with present_ids has left out. One that lacks half of the rows may be in progress.
CREATE OR REPLACE FUNCTION slicerelay.mark_omitted_offices(present_ids text[], horizon bigint) RETURNS void LANGUAGE sql AS $$
    WITH omitted(ids) AS MATERIALIZED (
        SELECT ARRAY(
            SELECT id FROM slicerelay.office_row WHERE deleted_horizon IS NULL AND omitted_horizon IS NULL EXCEPT SELECT unnest(present_ids))
    )
    UPDATE slicerelay.office_row
    SET omitted_horizon = horizon, required_similarity = CASE WHEN cardinality(ids) < cardinality(present_ids) THEN 3 ELSE 1 END
    FROM omitted WHERE id = ANY (ids)
$$;

-- Replaces office_row by the table's rows at horizon. If has_same_key, only inserted rows can have moved between ids, and
-- apply_office_records decides which those are.
CREATE OR REPLACE FUNCTION slicerelay.load_office_rows(binding jsonb, horizon bigint, has_same_key boolean) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    office_rows jsonb := slicerelay.read_office_rows(binding);
    displaced_rows jsonb := (
        SELECT jsonb_object_agg(id, hashes) FROM slicerelay.office_row
        WHERE has_same_key AND id IN (SELECT slicerelay.find_moved_offices(office_rows, false)));
BEGIN
    -- As after TRUNCATE, the reload that follows shows which rows are omitted.
    IF office_rows = '{}' THEN
        RETURN;
    END IF;
    PERFORM slicerelay.suspend_tokens(jsonb_agg(jsonb_build_object('id', id, 'horizon', coalesce(deleted_horizon, omitted_horizon))))
    FROM slicerelay.office_row, slicerelay.office_table
    WHERE coalesce(deleted_horizon, omitted_horizon) IS NOT NULL AND office_rows -> id IS NOT NULL
        AND least(required_similarity, CASE WHEN deleted_horizon IS NULL THEN 2 END) > slicerelay.compute_similarity(hashes, office_rows -> id,
            (SELECT slicerelay.list_shared_values('{}')), (SELECT slicerelay.list_shared_values(office_rows)), default_column_ids);
    PERFORM slicerelay.mark_omitted_offices(ARRAY(SELECT jsonb_object_keys(office_rows)), horizon);
    INSERT INTO slicerelay.office_row AS r (id, hashes, displaced_hashes, insertion_id)
    SELECT key, value, displaced_rows -> key, CASE WHEN loaded_horizon <> horizon THEN gen_random_uuid() END
    FROM jsonb_each(office_rows), slicerelay.office_table
    ON CONFLICT (id) DO UPDATE SET (hashes, displaced_hashes, insertion_id, deleted_horizon, omitted_horizon, next_id)
        = (excluded.hashes, excluded.displaced_hashes, excluded.insertion_id, NULL, NULL, NULL);
    UPDATE slicerelay.office_table SET loaded_horizon = horizon, changed_at = clock_timestamp();
END $$;

CREATE OR REPLACE FUNCTION slicerelay.record_office_layouts(binding jsonb, horizon bigint) RETURNS void LANGUAGE sql AS $$
    DELETE FROM slicerelay.office_layout USING slicerelay.office_table WHERE end_horizon <= tracked_horizon OR first_horizon >= horizon;
    WITH layout AS MATERIALIZED (
        SELECT relation, count(*)::integer, min(index) FILTER (WHERE is_key), array_agg(column_id ORDER BY index)
        FROM slicerelay.list_office_leaves(binding), slicerelay.list_office_fields(binding, relation) GROUP BY relation
    ), ended AS (
        UPDATE slicerelay.office_layout SET end_horizon = horizon
        WHERE end_horizon IS NULL AND (relation, field_count, key_index, column_ids) NOT IN (TABLE layout)
    )
    INSERT INTO slicerelay.office_layout SELECT *, horizon FROM (
        TABLE layout EXCEPT SELECT relation, field_count, key_index, column_ids FROM slicerelay.office_layout WHERE end_horizon IS NULL) added
$$;

-- Runs in the transaction that appends a catalog state.
CREATE OR REPLACE FUNCTION slicerelay.record_office_table() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    binding jsonb := (SELECT bindings::json -> 'officeId' FROM slicerelay.installation);
    latest_horizon bigint := (SELECT max(number) FROM slicerelay.horizon);
    stored slicerelay.office_table := (SELECT t FROM slicerelay.office_table t WHERE table_id = (binding ->> 'tableId')::bigint);
    latest slicerelay.office_table;
BEGIN
    IF stored IS NULL THEN
        DELETE FROM slicerelay.office_row USING slicerelay.office_table;
        DELETE FROM slicerelay.office_table;
        DELETE FROM slicerelay.office_layout;
        INSERT INTO slicerelay.office_table VALUES (true, (binding ->> 'tableId')::bigint, '', '', '', latest_horizon, latest_horizon)
        RETURNING * INTO stored;
    END IF;
    WITH state AS MATERIALIZED (
        SELECT *, slicerelay.compute_key_version(binding), binding ->> 'keyForm', ARRAY(
            SELECT column_id FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
            JOIN jsonb_each_text(binding -> 'columnIds') bound(name, column_id) ON attname = name
            WHERE attrelid = (binding #>> '{attribute, relationId}')::oid AND (atthasdef OR attidentity <> '')
                AND (typcategory IN ('N', 'D') OR atttypid = 'uuid'::regtype)
            ORDER BY attnum)
        FROM slicerelay.compute_office_versions(binding)
    )
    UPDATE slicerelay.office_table SET (storage_version, column_version, key_version, key_form, default_column_ids) = (TABLE state)
    WHERE (storage_version, column_version, key_version, key_form, default_column_ids) <> (TABLE state);
    SELECT * INTO latest FROM slicerelay.office_table;
    IF stored.storage_version <> latest.storage_version AND stored.column_version <> latest.column_version OR stored.key_form <> latest.key_form THEN
        PERFORM slicerelay.load_office_rows(binding, latest_horizon, stored.key_version = latest.key_version);
    ELSIF stored.storage_version <> latest.storage_version THEN
        UPDATE slicerelay.office_row SET displaced_hashes = NULL WHERE displaced_hashes IS NOT NULL;
    END IF;
    PERFORM slicerelay.record_office_layouts(binding, latest_horizon);
END $$;
