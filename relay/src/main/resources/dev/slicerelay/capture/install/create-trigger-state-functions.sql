-- The trigger functions. operation is '' for those of the row trigger, and NULL for the one of a surplus trigger.
CREATE OR REPLACE VIEW slicerelay.own_function AS
    SELECT oid AS id, substring(proname, '^capture_([a-z]*)') AS operation, substring(proname, '[0-9]$')::integer AS level
    FROM pg_proc
    WHERE proname = ANY ('{capture_1, capture_2, capture_3, capture_insert_1, capture_insert_2, capture_update_1, capture_update_2,
            capture_delete_1, capture_delete_2, capture_guard, ignore_statement}')
        AND pronamespace = (SELECT oid FROM pg_namespace WHERE nspname = 'slicerelay');

CREATE OR REPLACE VIEW slicerelay.own_trigger AS
    SELECT t.oid AS id, tgrelid AS relation, tgname AS name, operation, level, tgenabled AS firing_mode, tgparentid <> 0 AS cloned,
        t.oid || '/' || t.xmin AS version, tgnargs > 0 AS has_argument
    FROM pg_trigger t JOIN slicerelay.own_function f ON f.id = tgfoid;

-- The tables for which the rules of the latest catalog state have "capture: statement".
CREATE TABLE IF NOT EXISTS slicerelay.statement_table (
    relation oid PRIMARY KEY
);

-- Whether a relation's statement triggers see every change that SQL makes. A statement on a parent fires none of them, and
-- earlier minor versions of PostgreSQL omit rows of MERGE from transition tables.
CREATE OR REPLACE FUNCTION slicerelay.fires_statement_triggers(relation oid) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT current_setting('server_version_num')::integer <@ '{[150016, 160000), [160012, 170000), [170008, 180000), [180002,)}'::int4multirange
        AND EXISTS (SELECT FROM pg_class WHERE oid = relation AND relkind = 'r')
        AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = relation)
$$;

-- Each row trigger, together with its relation's statement triggers. If there are any, the row trigger serves only replica sessions,
-- in which logical replication fires no statement trigger. enabled is whether they record each change.
CREATE OR REPLACE VIEW slicerelay.capture_trigger AS
    SELECT relation, name, level,
        CASE WHEN statements.versions IS NULL THEN firing_mode = 'A'
            ELSE firing_mode = 'R' AND has_argument AND statements.is_complete AND slicerelay.fires_statement_triggers(relation) END AS enabled,
        cloned,
        CASE WHEN statements.versions IS NULL THEN version
            ELSE concat_ws('+', version, statements.versions, slicerelay.fires_statement_triggers(relation)) END AS version
    FROM slicerelay.own_trigger t, LATERAL (
        SELECT string_agg(version, '+' ORDER BY id) FILTER (WHERE operation <> '') AS versions,
            count(*) = 5 AND count(DISTINCT operation) = 5
                AND bool_and(operation = '' OR firing_mode = 'A' AND coalesce(level, t.level) = t.level AND name >= 'slicerelay') AS is_complete
        FROM slicerelay.own_trigger WHERE relation = t.relation AND operation IS NOT NULL
    ) statements
    WHERE operation = '';

-- A table and its partitions. Unlike pg_partition_tree, this reads the caller's snapshot and takes no lock.
CREATE OR REPLACE FUNCTION slicerelay.list_relations(root oid) RETURNS SETOF oid LANGUAGE sql STABLE ROWS 2 AS $$
    -- If one parent has most partitions, the planner scans pg_inherits for each lookup, so a leaf must cause none.
    WITH RECURSIVE tree(id, kind) AS (
        SELECT root, (SELECT relkind FROM pg_class WHERE oid = root)
        UNION ALL SELECT inhrelid, (SELECT relkind FROM pg_class WHERE oid = inhrelid)
        FROM tree, LATERAL (SELECT inhrelid FROM pg_inherits WHERE inhparent = id AND NOT inhdetachpending OFFSET 0) child
        WHERE kind = 'p'
    )
    SELECT id FROM tree
$$;

-- The types of a table's columns and, transitively, the types that those consist of.
CREATE OR REPLACE FUNCTION slicerelay.list_types(root oid) RETURNS SETOF oid LANGUAGE sql STABLE ROWS 5 AS $$
    WITH RECURSIVE used(id) AS (
        SELECT atttypid FROM pg_attribute WHERE attrelid = root AND attnum > 0 AND NOT attisdropped
        UNION
        SELECT part.id FROM used, LATERAL (SELECT * FROM pg_type WHERE oid = used.id OFFSET 0) t, LATERAL (
            VALUES (t.typbasetype), (t.typelem)
            UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
            UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)
        ) part(id)
        WHERE part.id <> 0
    )
    TABLE used
$$;

-- Whether a type's text depends on no setting that capture_1 leaves to the writer. Relays normalize the zone of a timestamptz.
CREATE OR REPLACE FUNCTION slicerelay.has_fixed_text(type_id oid) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT typtype = 'e' OR oid = ANY ('{bool, int2, int4, int8, numeric, float4, float8, text, varchar, bpchar, uuid,
        json, jsonb, date, time, timestamp, timestamptz, int4[], int8[], text[]}'::regtype[])
    FROM pg_type WHERE oid = type_id
$$;

-- The cheapest trigger function that is exact for a table.
CREATE OR REPLACE FUNCTION slicerelay.get_trigger_level(root oid) RETURNS integer LANGUAGE sql STABLE AS $$
    SELECT coalesce(max(CASE WHEN attgenerated = 'v' THEN 3 WHEN slicerelay.has_fixed_text(atttypid) THEN 1 ELSE 2 END), 1)
    FROM pg_attribute WHERE attrelid = root AND attnum > 0 AND NOT attisdropped
$$;

-- A relation has several triggers after a restore, or if it was captured before it became a partition. Until the surplus ones are
-- dropped, all must write equal records. A partition must have no statement trigger, so its triggers need no more than one scan.
CREATE OR REPLACE FUNCTION slicerelay.has_trigger(root oid, required_level integer) RETURNS boolean LANGUAGE sql STABLE AS $$
    WITH tree AS MATERIALIZED (
        SELECT ARRAY(SELECT slicerelay.list_relations(root)) AS ids
    ), own_function AS MATERIALIZED (
        SELECT id, operation = '' AND level >= required_level AS suffices FROM slicerelay.own_function WHERE operation IS NOT NULL
    ), trigger AS (
        SELECT relation, name, enabled AND level >= required_level AS suffices, cloned AS is_optional
        FROM slicerelay.capture_trigger WHERE relation = root
        UNION ALL SELECT tgrelid, tgname, tgenabled = 'A' AND tgfoid = ANY (ARRAY(SELECT id FROM own_function WHERE suffices)), false
        FROM tree, unnest(ids) id, LATERAL (
            SELECT * FROM pg_trigger WHERE tgrelid = id AND tgfoid = ANY (ARRAY(SELECT id FROM own_function)) OFFSET 0
        ) t WHERE id <> root
    )
    SELECT count(DISTINCT relation) FILTER (WHERE suffices AND name >= 'slicerelay') = (SELECT cardinality(ids) FROM tree)
        AND bool_and(suffices OR is_optional)
    FROM trigger
$$;

-- Whether a table is to have statement triggers. Transition tables lack virtual columns, and do not show which partition or child has a row.
CREATE OR REPLACE FUNCTION slicerelay.needs_statement_triggers(root oid) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT root IN (TABLE slicerelay.statement_table) AND slicerelay.fires_statement_triggers(root) AND slicerelay.get_trigger_level(root) < 3
        AND NOT (SELECT relhassubclass FROM pg_class WHERE oid = root)
        AND (SELECT count(*) = count(*) FILTER (WHERE name >= 'slicerelay') AND count(*) <= 1
            FROM slicerelay.own_trigger WHERE relation = root AND operation = '')
$$;

CREATE OR REPLACE FUNCTION slicerelay.is_captured(root oid) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT slicerelay.has_trigger(root, slicerelay.get_trigger_level(root)) AND slicerelay.needs_statement_triggers(root)
        = EXISTS (SELECT FROM slicerelay.own_trigger WHERE relation = root AND (operation <> '' OR has_argument))
$$;
