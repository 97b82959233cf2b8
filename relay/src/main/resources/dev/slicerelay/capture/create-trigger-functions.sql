CREATE OR REPLACE FUNCTION slicerelay.format_row(image record) RETURNS text LANGUAGE plpgsql STRICT
SET DateStyle = ISO SET extra_float_digits = 3 AS $$
BEGIN
    RETURN pg_catalog.textin(pg_catalog.record_out(image));
END $$;

-- Appends a record that may exceed a page. Images that could exceed the 1 GB limit of a tuple are omitted.
-- Row-level security does not apply to TOAST tables, so the images of a table that has it are stored in parts instead.
CREATE OR REPLACE FUNCTION slicerelay.append_large_record(segment integer, relation oid, old_image text, new_image text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    prefix text := 'INSERT INTO slicerelay.journal_' || segment;
    byte_count integer := greatest(octet_length(old_image), octet_length(new_image));
    part_stripe bigint;
BEGIN
    IF byte_count > 134217728 THEN
        SELECT NULL, NULL INTO old_image, new_image;
    ELSIF EXISTS (SELECT FROM pg_class WHERE oid IN (relation, pg_partition_root(relation)) AND relrowsecurity) THEN
        part_stripe := uuid_hash_extended(gen_random_uuid(), 0) | (1::bigint << 63);
        EXECUTE prefix || ' (stripe, relation, old_part, new_part)
            SELECT $1, start, substr($2, start, 3900), substr($3, start, 3900) FROM generate_series(1, $4, 3900) start'
        USING part_stripe, convert_to(old_image, getdatabaseencoding()), convert_to(new_image, getdatabaseencoding()), byte_count;
        SELECT NULL, NULL INTO old_image, new_image;
    END IF;
    EXECUTE prefix || ' VALUES (txid_current() % 16, pg_current_xact_id(), $1, $2, $3, $4)'
    USING relation, old_image, new_image, part_stripe;
END $$;

-- The trigger functions. Their bodies name no column and qualify every name, and record_out bypasses user-defined casts.
DROP FUNCTION IF EXISTS slicerelay.define_trigger_functions;
DO $$
DECLARE
    template text := 'CREATE OR REPLACE FUNCTION slicerelay.%I() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER %s AS %L';
    all_settings text := $sql$SET DateStyle = ISO SET extra_float_digits = 3 SET TimeZone = 'UTC'
        SET IntervalStyle = postgres SET bytea_output = hex SET lc_monetary = 'C' SET quote_all_identifiers = off
        SET search_path = pg_catalog, pg_temp$sql$;
    -- A record with no image makes relays copy the table. It stands for a row that cannot be formatted or is too large.
    -- The inner block writes nothing, so it is assigned no transaction id.
    body text := format($sql$
        DECLARE
            old_image pg_catalog.text;
            new_image pg_catalog.text;
            segment pg_catalog.int4 := pg_catalog.int8and(
                coalesce(pg_catalog.pg_sequence_last_value('slicerelay.active_segment'), 0), 3);
        BEGIN
            BEGIN
                %%s
            EXCEPTION WHEN OTHERS THEN
                old_image := NULL;
                new_image := NULL;
            END;
            IF greatest(pg_catalog.octet_length(old_image), pg_catalog.octet_length(new_image)) OPERATOR(pg_catalog.>) 3900 THEN
                PERFORM slicerelay.append_large_record(segment, TG_RELID, old_image, new_image);
            ELSIF pg_catalog.int4eq(segment, 0) THEN INSERT INTO slicerelay.journal_0 %1$s;
            ELSIF pg_catalog.int4eq(segment, 1) THEN INSERT INTO slicerelay.journal_1 %1$s;
            ELSIF pg_catalog.int4eq(segment, 2) THEN INSERT INTO slicerelay.journal_2 %1$s;
            ELSE INSERT INTO slicerelay.journal_3 %1$s;
            END IF;
            RETURN NULL;
        END $sql$,
        'VALUES (pg_catalog.int8mod(pg_catalog.txid_current(), 16), pg_catalog.pg_current_xact_id(), TG_RELID, old_image, new_image)');
    format_images text := $sql$
        old_image := pg_catalog.textin(pg_catalog.record_out(OLD));
        new_image := pg_catalog.textin(pg_catalog.record_out(NEW));$sql$;
BEGIN
    -- Testing for the usual settings is cheaper than setting them.
    EXECUTE format(template, 'capture_1', '', format(body, format($sql$
        IF pg_catalog.starts_with(pg_catalog.current_setting('DateStyle'), 'ISO')
            AND pg_catalog.current_setting('extra_float_digits')::pg_catalog.int4 OPERATOR(pg_catalog.>) 0
        THEN
            %s
        ELSE
            old_image := slicerelay.format_row(OLD);
            new_image := slicerelay.format_row(NEW);
        END IF;$sql$, format_images)));
    EXECUTE format(template, 'capture_2', all_settings, format(body, format_images));
    -- Virtual generated columns are NULL in OLD and NEW. The writer's snapshot may predate DDL on the table, whereas
    -- the functions in HAVING read the current catalog. If the two differ in a column, query is NULL and EXECUTE fails.
    -- If the row has more columns than the snapshot lists, the UNION fails.
    -- An explicit cast truncates a string that the column rejects, and then query returns no row.
    EXECUTE format(template, 'capture_3', all_settings, format(body, $sql$
        DECLARE
            query text := (
                SELECT 'SELECT textin(record_out(ROW('
                    || string_agg(coalesce(expression || format_type(atttypid, atttypmod), quote_ident(attname)), ',' ORDER BY attnum)
                    || '))) FROM (SELECT ($1).*) image WHERE EXISTS (SELECT ($1).* UNION ALL SELECT ' || string_agg('NULL', ',') || ')'
                    || coalesce(string_agg(' AND ' || expression || format_type(atttypid, atttypmod) || text_cast
                        || ' COLLATE "C" IS NOT DISTINCT FROM ' || expression || format_type(atttypid, -1) || text_cast, ''), '')
                FROM pg_attribute LEFT JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum, LATERAL (VALUES (
                    CASE attgenerated WHEN 'v' THEN '(' || pg_get_expr(adbin, adrelid) || ')::' END,
                    CASE WHEN atttypid = ANY ('{varchar, bpchar, bit, varbit}'::regtype[]) THEN '::text'
                        WHEN atttypid = ANY ('{varchar[], bpchar[], bit[], varbit[]}'::regtype[]) THEN '::text[]' END
                )) virtual(expression, text_cast)
                WHERE attrelid = TG_RELID AND attnum > 0 AND NOT attisdropped
                HAVING bool_and((attgenerated <> 'v' OR pg_describe_object(d.tableoid, d.oid, 0) || expression IS NOT NULL)
                    AND attname IS NOT DISTINCT FROM
                        (pg_identify_object_as_address('pg_class'::regclass, attrelid, attnum)).object_names[3]));
        BEGIN
            IF TG_OP <> 'INSERT' THEN EXECUTE query INTO STRICT old_image USING OLD; END IF;
            IF TG_OP <> 'DELETE' THEN EXECUTE query INTO STRICT new_image USING NEW; END IF;
        END;$sql$));
END $$;

CREATE OR REPLACE VIEW slicerelay.capture_trigger AS
    SELECT t.tgrelid AS relation, t.tgname AS name, right(p.proname, 1)::integer AS level, t.tgenabled = 'A' AS enabled,
        t.tgparentid <> 0 AS cloned, t.oid || '/' || t.xmin AS version
    FROM pg_trigger t JOIN pg_proc p ON p.oid = t.tgfoid
    WHERE p.proname IN ('capture_1', 'capture_2', 'capture_3')
        AND p.pronamespace = (SELECT oid FROM pg_namespace WHERE nspname = 'slicerelay');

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
-- dropped, all must write equal records.
CREATE OR REPLACE FUNCTION slicerelay.has_trigger(root oid, required_level integer) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT bool_and(EXISTS (
        SELECT FROM slicerelay.capture_trigger
        WHERE relation = id AND enabled AND level >= required_level AND name >= 'slicerelay')
        AND NOT EXISTS (
            SELECT FROM slicerelay.capture_trigger
            WHERE relation = id AND (id <> root OR NOT cloned) AND (NOT enabled OR level < required_level)))
    FROM slicerelay.list_relations(root) id
$$;

CREATE OR REPLACE FUNCTION slicerelay.is_captured(root oid) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT slicerelay.has_trigger(root, slicerelay.get_trigger_level(root))
$$;
