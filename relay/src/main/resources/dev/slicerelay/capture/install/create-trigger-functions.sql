CREATE OR REPLACE FUNCTION slicerelay.format_row(image record) RETURNS text LANGUAGE plpgsql STRICT
SET DateStyle = ISO SET extra_float_digits = 3 AS $$
BEGIN
    RETURN pg_catalog.textin(pg_catalog.record_out(image));
END $$;

-- The planner evaluates this once for each session. A dump that named lz4 could not be restored on a server without it.
CREATE OR REPLACE FUNCTION slicerelay.choose_compression() RETURNS text LANGUAGE plpgsql IMMUTABLE
SET default_toast_compression = pglz AS $$
BEGIN
    RETURN pg_catalog.set_config('default_toast_compression', 'lz4', true);
EXCEPTION WHEN invalid_parameter_value THEN
    RETURN 'pglz';
END $$;

-- The trigger functions. Their bodies name no column and qualify every name. record_out bypasses user-defined casts, and a row of a transition
-- table has a pseudo-type, which can have none. Each block that catches errors writes nothing, so it is assigned no transaction id.
-- A record with no image makes relays copy the table. It stands for a row that cannot be formatted or is too large.
DROP FUNCTION IF EXISTS slicerelay.define_trigger_functions;
DO $$
DECLARE
    template text := 'CREATE OR REPLACE FUNCTION slicerelay.%I() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER %s AS %L';
    all_settings text := $sql$SET DateStyle = ISO SET extra_float_digits = 3 SET TimeZone = 'UTC'
        SET IntervalStyle = postgres SET bytea_output = hex SET lc_monetary = 'C' SET quote_all_identifiers = off
        SET search_path = pg_catalog, pg_temp$sql$;
    -- Testing the effect of DateStyle and extra_float_digits is cheaper than setting them, or than reading them.
    has_usual_settings text := $sql$pg_catalog.texteq('2000-01-02 0.30000000000000004',
        pg_catalog.concat('2000-01-02'::pg_catalog.date, ' ', '0.30000000000000004'::pg_catalog.float8))$sql$;
    -- A transaction's first call takes a lock, and so refreshes its cached catalog entries. Relays trust an enum label by the writer's
    -- transaction id, so that call must follow the assignment of the id and precede the formatting of a row.
    read_segment text := $sql$pg_catalog.int8and(coalesce(pg_catalog.pg_sequence_last_value('slicerelay.active_segment'), 0), 3)$sql$;
    -- Format argument: the values from the relation on.
    tuple_values text := 'VALUES (pg_catalog.int8mod(pg_catalog.txid_current(), 16), pg_catalog.pg_current_xact_id(), %1$s)';
    insert_tuple text := format($sql$
        IF pg_catalog.int8lt(segment, 2) THEN
            IF pg_catalog.int8eq(segment, 0) THEN INSERT INTO slicerelay.journal_0 %1$s;
            ELSE INSERT INTO slicerelay.journal_1 %1$s;
            END IF;
        ELSIF pg_catalog.int8eq(segment, 2) THEN INSERT INTO slicerelay.journal_2 %1$s;
        ELSE INSERT INTO slicerelay.journal_3 %1$s;
        END IF;$sql$, tuple_values);
    -- Each expression is initialized again in each transaction, so the usual case evaluates few.
    row_body text := format($sql$
        DECLARE
            old_image pg_catalog.text;
            new_image pg_catalog.text;
            segment pg_catalog.int8 := %1$s;
        BEGIN
            BEGIN
                %%s
            EXCEPTION WHEN OTHERS THEN
                old_image := NULL;
                new_image := NULL;
            END;
            IF pg_catalog.int8eq(segment, 0) AND %2$s THEN INSERT INTO slicerelay.journal_0 %3$s;
            ELSIF pg_catalog.int8eq(segment, 1) AND %2$s THEN INSERT INTO slicerelay.journal_1 %3$s;
            ELSIF pg_catalog.int8eq(segment, 2) AND %2$s THEN INSERT INTO slicerelay.journal_2 %3$s;
            ELSIF %2$s THEN INSERT INTO slicerelay.journal_3 %3$s;
            ELSE PERFORM slicerelay.append_large_record(segment::pg_catalog.int4, TG_RELID, old_image, new_image);
            END IF;
            RETURN NULL;
        END $sql$, read_segment, 'pg_catalog.int4le(greatest(pg_catalog.octet_length(old_image), pg_catalog.octet_length(new_image)), 1950)',
        format(tuple_values, 'TG_RELID, old_image, new_image'));
    -- Format argument: the test for the settings. Beside statement triggers, the row trigger has an argument. It cannot know whether they also
    -- record its row, so it writes a question mark, which makes relays look up the key. The object id that the planner derives from OLD makes
    -- the plan depend on the table, so that DDL replaces the query. Planning a byte of that query costs as much as journaling three of a row.
    format_images text := $sql$
        IF %1$s AND pg_catalog.int4eq(TG_NARGS, 0)
            AND (pg_catalog.int4gt(pg_catalog.pg_column_size(OLD), 2000) OR pg_catalog.record_image_eq(OLD, NEW)) IS NOT TRUE
        THEN
            old_image := pg_catalog.textin(pg_catalog.record_out(OLD));
            new_image := pg_catalog.textin(pg_catalog.record_out(NEW));
        ELSIF pg_catalog.record_image_eq(OLD, NEW) THEN
            RETURN NULL;
        ELSE
            DECLARE
                pair_query pg_catalog.text := CASE WHEN pg_catalog.texteq(TG_OP, 'UPDATE') AND %1$s
                    AND pg_catalog.oideq(slicerelay.find_relation(CASE WHEN false THEN OLD END), TG_RELID)
                    THEN slicerelay.find_row_query(CASE WHEN false THEN OLD END) END;
            BEGIN
                IF pg_catalog.int4gt(pg_catalog.pg_column_size(OLD), pg_catalog.int4mul(3, pg_catalog.octet_length(pair_query))) THEN
                    EXECUTE pair_query INTO old_image, new_image USING OLD, NEW;
                ELSE
                    old_image := slicerelay.format_row(OLD);
                    new_image := slicerelay.format_row(NEW);
                END IF;
                IF pg_catalog.int4gt(TG_NARGS, 0) THEN
                    old_image := pg_catalog.textcat('?', coalesce(old_image, new_image));
                END IF;
            END;
        END IF;$sql$;
    -- The pack of the first 256 rows. The cast truncates a row to 32,768 characters, which bounds the memory.
    first_pack text := $sql$pg_catalog.array_to_string(ARRAY(SELECT (image.*)::varchar(32768) FROM %s_rows image LIMIT 256), '')$sql$;
    -- The arguments of format: the query of the packs, their length, the test for a change, one pack, the opening of cursors,
    -- and the use of pair_queries.
    -- A row has at least 2 bytes, so a pack of less than 512 is complete. So is one with fewer than 255 boundaries between rows.
    statement_body text := format($sql$
        DECLARE
            old_image pg_catalog.text;
            new_image pg_catalog.text;
            segment pg_catalog.int8 := CASE WHEN pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL THEN %1$s END;
            old_cursor pg_catalog.refcursor;
            new_cursor pg_catalog.refcursor;
            pair_cursor pg_catalog.refcursor;
            pair_queries pg_catalog.text[];
            pair_count pg_catalog.int8;
        BEGIN
            BEGIN
                %%1$s;
            EXCEPTION WHEN OTHERS THEN
            END;
            IF (pg_catalog.int4lt(%%2$s, 512) AND %%3$s) IS NOT TRUE THEN
                %%6$s
                IF (pair_queries IS NOT NULL AND new_image IS NOT NULL OR pg_catalog.int4lt(%%2$s, 32768) AND pg_catalog.int4lt(
                    pg_catalog.int4mi(pg_catalog.octet_length(%%4$s), pg_catalog.octet_length(pg_catalog.replace(%%4$s, ')(', ')'))), 255)
                ) IS NOT TRUE THEN
                    IF pair_cursor IS NULL THEN
                        %%5$s
                    END IF;
                    PERFORM slicerelay.append_statement(TG_RELID, old_cursor, new_cursor, pair_cursor);
                    RETURN NULL;
                ELSIF NOT %%3$s THEN
                    RETURN NULL;
                ELSIF pg_catalog.int4gt(%%2$s, 3900) THEN
                    PERFORM slicerelay.append_large_record(segment::pg_catalog.int4, TG_RELID, old_image, new_image);
                    RETURN NULL;
                END IF;
            END IF;
            %2$s
            RETURN NULL;
        END $sql$, read_segment, format(insert_tuple, 'TG_RELID, old_image, new_image'));
    -- EXECUTE plans each time. A cached plan for a large transition table would be compiled in each later statement.
    open_cursor text := $sql$OPEN %1$s_cursor NO SCROLL FOR EXECUTE 'SELECT (image.*)::pg_catalog.text FROM %1$s_rows image';$sql$;
    read_pairs text := $sql$
        IF pair_queries IS NOT NULL THEN
            BEGIN
                IF pg_catalog.int8eq(pair_count, 0) THEN RETURN NULL;
                ELSIF pg_catalog.int8eq(pair_count, 1) THEN EXECUTE pair_queries[1] INTO old_image, new_image;
                ELSE OPEN pair_cursor NO SCROLL FOR EXECUTE pair_queries[2];
                END IF;
            EXCEPTION WHEN OTHERS THEN
                pair_cursor := NULL;
            END;
        END IF;$sql$;
    -- The arguments of format: the images of a chunk. A large row has a pack of its own.
    open_packs text := $sql$OPEN packs NO SCROLL FOR
        SELECT string_agg(old_image, '') FILTER (WHERE (old_image = new_image) IS NOT TRUE) AS old_images,
            string_agg(new_image, '') FILTER (WHERE (old_image = new_image) IS NOT TRUE) AS new_images, count(*) AS row_count
        FROM ROWS FROM (%s) WITH ORDINALITY AS image(old_image, new_image, number)
        GROUP BY CASE WHEN greatest(octet_length(old_image), octet_length(new_image)) > 3900 THEN -number ELSE (number - 1) / pack_size END$sql$;
    has_only_own_rows text := ' AND slicerelay.has_only_own_rows(CASE WHEN false THEN OLD END)';
    settings text;
    condition text;
BEGIN
    -- Appends a tuple that may need compression or exceed a page. Images that could exceed the 1 GB limit of a tuple are omitted.
    -- Row-level security does not apply to TOAST tables, so the images of a table that has it are stored in parts instead.
    EXECUTE format($sql$
        CREATE OR REPLACE FUNCTION slicerelay.append_large_record(segment integer, relation oid, old_image text, new_image text) RETURNS void
        LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET default_toast_compression = pglz AS $body$
        DECLARE
            byte_count integer := greatest(octet_length(old_image), octet_length(new_image));
            compression text := set_config('default_toast_compression', slicerelay.choose_compression(), true);
            part_stripe bigint;
        BEGIN
            IF byte_count > 134217728 THEN
                SELECT NULL, NULL INTO old_image, new_image;
            ELSIF coalesce(octet_length(old_image), 0) + coalesce(octet_length(new_image), 0) > 7800 THEN
                IF EXISTS (SELECT FROM pg_class WHERE oid IN (relation, pg_partition_root(relation)) AND relrowsecurity) THEN
                    part_stripe := uuid_hash_extended(gen_random_uuid(), 0) | (1::bigint << 63);
                    EXECUTE 'INSERT INTO slicerelay.journal_' || segment || ' (stripe, relation, old_part, new_part)
                        SELECT $1, start, substr($2, start, 3900), substr($3, start, 3900) FROM generate_series(1, $4, 3900) start'
                    USING part_stripe, convert_to(old_image, getdatabaseencoding()), convert_to(new_image, getdatabaseencoding()), byte_count;
                    SELECT NULL, NULL INTO old_image, new_image;
                END IF;
            END IF;
            %s
        END $body$ $sql$, format(insert_tuple, 'relation, old_image, new_image, part_stripe'));

    -- Appends the rows of the open cursors in packs that mostly fit a page, and closes the cursors. It reads them in chunks, so that
    -- no query needs a temporary file. A question mark makes relays look up the keys of a pack in the table.
    EXECUTE format($sql$
        CREATE OR REPLACE FUNCTION slicerelay.append_statement(relation oid, old_cursor refcursor, new_cursor refcursor, pair_cursor refcursor)
        RETURNS void LANGUAGE plpgsql %1$s SET plan_cache_mode = force_generic_plan SET enable_hashagg = on SET jit = off AS $body$
        DECLARE
            packs refcursor;
            pack record;
            prefix text;
            chunk_size integer := 256;
            pack_size integer := 32;
            max_pack_size integer;
            row_count integer;
            pack_count integer;
            byte_count bigint;
        BEGIN
            <<chunks>> LOOP
                IF pair_cursor IS NULL THEN %3$s; ELSE %4$s; END IF;
                row_count := 0;
                pack_count := 0;
                byte_count := 1;
                LOOP
                    BEGIN
                        prefix := coalesce(prefix, CASE WHEN old_cursor IS NOT NULL AND slicerelay.may_have_children(relation) THEN '?' ELSE '' END);
                        FETCH packs INTO pack;
                    EXCEPTION WHEN OTHERS THEN
                        PERFORM slicerelay.append_large_record(%2$s::integer, relation, NULL, NULL);
                        CLOSE packs;
                        EXIT chunks;
                    END;
                    EXIT WHEN NOT FOUND;
                    row_count := row_count + pack.row_count;
                    pack_count := pack_count + 1;
                    CONTINUE WHEN pack.old_images IS NULL AND pack.new_images IS NULL;
                    byte_count := byte_count + coalesce(octet_length(pack.old_images), 0) + coalesce(octet_length(pack.new_images), 0);
                    PERFORM slicerelay.append_large_record(%2$s::integer, relation, prefix || pack.old_images, pack.new_images);
                END LOOP;
                CLOSE packs;
                EXIT WHEN row_count < chunk_size;
                -- byte_count lacks the unchanged rows, but a surplus of packs shows that some rows are large.
                max_pack_size := CASE WHEN pack_count >= 2 * row_count / pack_size THEN 8 ELSE 256 END;
                pack_size := greatest(2, least(max_pack_size, 7000::bigint * row_count / byte_count));
                chunk_size := 32 * pack_size;
            END LOOP;
            IF old_cursor IS NOT NULL THEN CLOSE old_cursor; END IF;
            IF new_cursor IS NOT NULL THEN CLOSE new_cursor; END IF;
            IF pair_cursor IS NOT NULL THEN CLOSE pair_cursor; END IF;
        END $body$ $sql$, all_settings, read_segment,
        format(open_packs, 'slicerelay.fetch_images(old_cursor, chunk_size), slicerelay.fetch_images(new_cursor, chunk_size)'),
        format(open_packs, 'slicerelay.fetch_pairs(pair_cursor, chunk_size)'));

    FOR level IN 1..2 LOOP
        settings := CASE level WHEN 1 THEN '' ELSE all_settings END;
        condition := ' WHERE ' || CASE level WHEN 1 THEN has_usual_settings ELSE 'true' END;
        EXECUTE format(template, 'capture_insert_' || level, settings, format(statement_body,
            'SELECT ' || format(first_pack, 'new') || ' INTO new_image' || condition,
            'pg_catalog.octet_length(new_image)', $sql$pg_catalog.textne(new_image, '')$sql$, 'new_image', format(open_cursor, 'new'), ''));
        EXECUTE format(template, 'capture_delete_' || level, settings, format(statement_body,
            'SELECT ' || format(first_pack, 'old') || ' INTO old_image' || condition || has_only_own_rows,
            'pg_catalog.octet_length(old_image)', $sql$pg_catalog.textne(old_image, '')$sql$, 'old_image', format(open_cursor, 'old'), ''));
        -- The two transition tables of a table without partitions have the versions of a row at the same index.
        EXECUTE format(template, 'capture_update_' || level, settings, format(statement_body,
            format('SELECT CASE WHEN queries IS NULL THEN %s END, CASE WHEN queries IS NULL THEN %s END, queries,
                    CASE WHEN queries IS NOT NULL THEN (SELECT pg_catalog.count(*) FROM (SELECT FROM new_rows LIMIT 2) first_rows) END
                INTO old_image, new_image, pair_queries, pair_count
                FROM slicerelay.find_pair_queries(CASE WHEN false THEN OLD END) queries', format(first_pack, 'old'), format(first_pack, 'new'))
                || condition || has_only_own_rows,
            'pg_catalog.int4pl(pg_catalog.octet_length(old_image), pg_catalog.octet_length(new_image))',
            'pg_catalog.textne(old_image, new_image)', 'new_image', format(open_cursor, 'old') || format(open_cursor, 'new'), read_pairs));
    END LOOP;
    -- Dropping a trigger waits for the table's readers, and giving it this function does not.
    EXECUTE format(template, 'ignore_statement', '', 'BEGIN RETURN NULL; END');

    -- Its trigger never fires. See create_trigger.
    EXECUTE format(template, 'capture_guard', '', 'BEGIN RETURN NULL; END');

    EXECUTE format(template, 'capture_1', '', format(row_body, format(format_images, has_usual_settings)));
    EXECUTE format(template, 'capture_2', all_settings, format(row_body, format(format_images, 'true')));
    -- Virtual generated columns are NULL in OLD and NEW. The writer's snapshot may predate DDL on the table, whereas
    -- the functions in HAVING read the current catalog. If the two differ in a column, query is NULL and EXECUTE fails.
    -- If the row has more columns than the snapshot lists, the UNION fails.
    -- An explicit cast truncates a string that the column rejects, and then query returns no row.
    EXECUTE format(template, 'capture_3', all_settings, format(row_body, $sql$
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
            IF old_image = new_image THEN RETURN NULL; END IF;
        END;$sql$));
END $$;
