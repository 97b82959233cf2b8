-- Fails the check with the given index in its statement. See Step.
CREATE OR REPLACE FUNCTION slicerelay.refuse_write(check_index integer) RETURNS boolean LANGUAGE plpgsql COST 10000 AS $$
BEGIN
    RAISE USING ERRCODE = 'SR001', MESSAGE = check_index,
        DETAIL = coalesce(pg_catalog.current_setting('slicerelay.omission', true), '');
END $$;

-- Returns the first rows, and makes refuse_write report that there were more. It is STABLE so that its result can drive a scan.
CREATE OR REPLACE FUNCTION slicerelay.limit_rows(row_ids tid[], max_count integer) RETURNS tid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF pg_catalog.cardinality(row_ids) > max_count THEN
        PERFORM pg_catalog.set_config('slicerelay.omission', 'rows omitted', true);
    END IF;
    RETURN row_ids[:max_count];
END $$;

-- The journal's updates and deletes of a table after a horizon, with the index of each key column in their rows. See FreedKeys.
-- A result of NULLs stands for unknown changes: the catalog has changed, records are missing, or all tables have more than max_count.
CREATE OR REPLACE FUNCTION slicerelay.read_later_changes(
    horizon_epoch bigint, horizon_number bigint, parent regclass, key_names text[], max_count integer)
RETURNS TABLE (key_fields integer[], old_bytes bytea, new_bytes bytea) LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan
SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off AS $$
DECLARE
    earlier pg_snapshot := (SELECT snapshot FROM slicerelay.horizon WHERE epoch = horizon_epoch AND number = horizon_number);
    leaves oid[] := ARRAY(SELECT relid::oid FROM pg_partition_tree(parent)) || parent::oid;
BEGIN
    RETURN QUERY
        WITH layout AS MATERIALIZED (
            SELECT leaf, ARRAY(
                SELECT field::integer FROM unnest(key_names) WITH ORDINALITY key(name, key_index) JOIN (
                    SELECT attname::text AS name, row_number() OVER (ORDER BY attnum) - 1 AS field
                    FROM pg_attribute WHERE attrelid = leaf AND attnum > 0 AND NOT attisdropped
                ) attribute USING (name) ORDER BY key_index) AS fields
            FROM (SELECT DISTINCT unnest(leaves)) leaves(leaf)
        )
        SELECT (SELECT fields FROM layout WHERE leaf = relation AND record_number <= max_count),
            convert_to(old_row, getdatabaseencoding()), convert_to(new_row, getdatabaseencoding())
        FROM (SELECT *, row_number() OVER () AS record_number
            FROM slicerelay.read_batch(earlier, (SELECT pg_current_snapshot())) WHERE earlier IS NOT NULL LIMIT max_count + 1) record
        WHERE record_number > max_count OR relation = ANY (leaves) AND (old_row IS NOT NULL OR new_row IS NULL);
    IF NOT (slicerelay.has_markers() AND EXISTS (
        SELECT FROM slicerelay.horizon JOIN slicerelay.catalog_state ON first_horizon = catalog_state, slicerelay.journal_state
        WHERE epoch = horizon_epoch AND number = horizon_number AND number >= pruned_below
            AND checksum = slicerelay.compute_checksum(relations, types, vacant_names)))
    THEN
        RETURN NEXT;
    END IF;
END $$;

-- Runs writes in order, each in a subtransaction, and returns a row for each that it has attempted. See WriteRunner.
--
-- A write is statement_counts[i] consecutive elements of the last four arrays. A command is the format string of an EXECUTE, whose
-- values are its arguments, an array literal in UTF-8, and then those results of the write's earlier statements that sources lists.
-- Each statement returns one text[], and fails check 0 if it returns no row. A failed check does not decide a provisional write.
CREATE OR REPLACE FUNCTION slicerelay.run_writes(
    time_limit interval, devices integer[], provisional boolean[], statement_counts integer[],
    definitions text[], commands text[], arguments bytea[], sources text[])
RETURNS TABLE (write_number integer, results text[], failed_statement integer, error_state text, error_constraint text, error_message text)
LANGUAGE plpgsql AS $$
DECLARE
    deadline timestamptz := pg_catalog.clock_timestamp() + time_limit;
    time_zone text := pg_catalog.current_setting('TimeZone');
    date_style text := pg_catalog.current_setting('DateStyle');
    -- An element of a local array is found in constant time.
    all_definitions text[] := definitions;
    all_commands text[] := commands;
    all_arguments bytea[] := arguments;
    all_sources text[] := sources;
    deferred_devices integer[] := '{}';
    last_statement integer := 0;
    first_statement integer;
    current_statement integer;
    bound_values text[];
    produced text[];
    source integer;
    error_detail text;
BEGIN
    -- A deferrable constraint is checked at the end of each write, so that it rejects only that write.
    SET CONSTRAINTS ALL DEFERRED;
    FOR number IN 1 .. pg_catalog.cardinality(devices) LOOP
        first_statement := last_statement + 1;
        last_statement := last_statement + statement_counts[number];
        CONTINUE WHEN devices[number] = ANY (deferred_devices);
        write_number := number;
        -- A check can miss a row that another transaction has changed since the statement began, so it must fail twice.
        FOR attempt IN 1 .. 2 LOOP
            results := '{}';
            error_state := NULL;
            BEGIN
                FOR statement IN first_statement .. last_statement LOOP
                    current_statement := statement;
                    IF all_definitions[statement] IS NOT NULL THEN
                        IF NOT EXISTS (SELECT FROM pg_catalog.pg_prepared_statements
                                WHERE name = pg_catalog.split_part(all_definitions[current_statement], ' ', 2)) THEN
                            EXECUTE all_definitions[statement];
                        END IF;
                    END IF;
                    bound_values := pg_catalog.convert_from(all_arguments[statement], 'UTF8')::text[];
                    IF all_sources[statement] IS NOT NULL THEN
                        FOREACH source IN ARRAY all_sources[statement]::integer[] LOOP
                            bound_values := pg_catalog.array_append(bound_values, results[source]);
                        END LOOP;
                    END IF;
                    EXECUTE pg_catalog.format(all_commands[statement], VARIADIC bound_values) INTO produced;
                    IF produced IS NULL THEN
                        PERFORM slicerelay.refuse_write(0);
                    END IF;
                    results := pg_catalog.array_cat(results, produced);
                    -- A trigger or a function may have changed how the following values are read.
                    IF pg_catalog.current_setting('TimeZone') <> time_zone OR pg_catalog.current_setting('DateStyle') <> date_style THEN
                        PERFORM pg_catalog.set_config('TimeZone', time_zone, false), pg_catalog.set_config('DateStyle', date_style, false);
                    END IF;
                END LOOP;
                current_statement := NULL;
                SET CONSTRAINTS ALL IMMEDIATE;
                SET CONSTRAINTS ALL DEFERRED;
            EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
                GET STACKED DIAGNOSTICS error_state = RETURNED_SQLSTATE, error_constraint = CONSTRAINT_NAME,
                    error_message = MESSAGE_TEXT, error_detail = PG_EXCEPTION_DETAIL;
                error_message := error_message || coalesce(': ' || nullif(error_detail, ''), '');
                failed_statement := current_statement - first_statement;
            END;
            EXIT WHEN error_state IS DISTINCT FROM 'SR001' OR provisional[number];
        END LOOP;
        RETURN NEXT;
        EXIT WHEN error_state = '57014' OR pg_catalog.clock_timestamp() > deadline;
        -- The later writes of a device wait for one that stays undecided. WriteRunner has the same classes of errors.
        IF error_state = 'SR001' AND provisional[number] THEN
            deferred_devices := deferred_devices || devices[number];
        ELSIF error_state ~ '^(55P03|25006|40|53|57|58|08|XX)' THEN
            deferred_devices := deferred_devices || devices[number];
            -- The batch has used its time for waiting.
            PERFORM pg_catalog.set_config('lock_timeout', '1ms', true);
        END IF;
    END LOOP;
END $$;

-- Changes with everything that SourceRules has. A foreign key to a table shows in that table's triggers.
CREATE OR REPLACE FUNCTION slicerelay.compute_write_checksum(relations oid[], types oid[], vacant_names name[], function_names name[])
RETURNS bigint LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off AS $$
BEGIN
    RETURN hash_record_extended(ROW(
        slicerelay.compute_checksum(relations, types, vacant_names),
        (SELECT sum(oid::bigint) FROM pg_trigger WHERE tgrelid = ANY (relations)),
        ARRAY(SELECT xmin FROM pg_proc WHERE proname = ANY (function_names)),
        (SELECT xmin FROM slicerelay.epoch ORDER BY first_horizon DESC LIMIT 1)), 0);
END $$;
