-- The relation through which this role locks and reads the rows of relation. A partition that another role has created inherits
-- no privilege, but PostgreSQL checks only the table that a statement names.
CREATE OR REPLACE FUNCTION slicerelay.get_access_relation(relation oid) RETURNS regclass LANGUAGE sql STABLE AS $$
    SELECT coalesce((
        SELECT pg_partition_root(oid) FROM pg_class WHERE oid = relation AND relispartition
            AND (NOT has_table_privilege(oid, 'SELECT') OR NOT has_schema_privilege(relnamespace, 'USAGE') OR row_security_active(oid))
    ), relation::regclass)
$$;

-- The operand of LOCK TABLE or FROM that covers relation. It may cover the other partitions of its table too.
CREATE OR REPLACE FUNCTION slicerelay.format_access_target(relation oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN id = relation THEN 'ONLY ' ELSE '' END || id FROM slicerelay.get_access_relation(relation) id
$$;

-- Locks each of relations that is not locked against reads, without waiting, and returns it with the statement that does the same.
CREATE OR REPLACE FUNCTION slicerelay.lock_available_relations(relations oid[]) RETURNS TABLE (id oid, statement text)
LANGUAGE plpgsql AS $$
BEGIN
    FOREACH id IN ARRAY relations LOOP
        BEGIN
            statement := format('LOCK TABLE %s IN ACCESS SHARE MODE NOWAIT', slicerelay.format_access_target(id));
            EXECUTE statement;
            RETURN NEXT;
        -- A dropped relation has a number in place of its name. Another role's partition is inaccessible once it is detached.
        EXCEPTION WHEN lock_not_available OR syntax_error OR undefined_table OR invalid_schema_name OR insufficient_privilege THEN
            CONTINUE;
        END;
    END LOOP;
END $$;

-- Whether one of a relation's first rows was written before the snapshot earlier, or NULL if the relation cannot be read now.
-- VACUUM FULL, CLUSTER and SET TABLESPACE keep the xmin of each row. No row version survives TRUNCATE or another rewrite.
-- An xmin has 32 bits, and may be that of a subtransaction, which no snapshot lists. So the test is that it lies outside the
-- span of the transactions that have ended since.
CREATE OR REPLACE FUNCTION slicerelay.has_earlier_row(relation regclass, earlier pg_snapshot, OUT has_row boolean)
LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM slicerelay.lock_available_relations(ARRAY[relation])) THEN
        RETURN;
    END IF;
    EXECUTE format('
        WITH span AS MATERIALIZED (SELECT slicerelay.subtract_snapshots(pg_current_snapshot(), $2) AS ids)
        SELECT EXISTS (
            SELECT FROM (SELECT xmin::text::bigint AS id FROM %s WHERE tableoid = $1 LIMIT 100000) sample
            WHERE id > 2
                AND (id - (SELECT lower(ids) FROM span)) & 4294967295 >= (SELECT upper(ids) - lower(ids) FROM span))',
        slicerelay.format_access_target(relation))
    INTO has_row USING relation, earlier;
    -- This releases the lock.
    RAISE raise_exception;
EXCEPTION WHEN raise_exception OR insufficient_privilege THEN
    RETURN;
END $$;

-- Whether a relation has no row in the snapshot of the caller's repeatable-read transaction. It is false or NULL if that would take a wait, a
-- long scan or another privilege. TRUNCATE and rewrites are not MVCC-safe, so the relation must still have the snapshot's file.
CREATE OR REPLACE FUNCTION slicerelay.is_empty(relation oid, OUT is_empty boolean) LANGUAGE plpgsql AS $$
DECLARE
    relation_name text := relation::regclass;
BEGIN
    EXECUTE format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE NOWAIT', relation_name);
    IF relation_name::regclass = relation THEN
        IF pg_relation_size(relation) <= 1048576 AND pg_relation_filenode(relation) = (SELECT relfilenode FROM pg_class WHERE oid = relation) THEN
            EXECUTE format('SELECT NOT EXISTS (SELECT FROM ONLY %s)', relation_name) INTO is_empty;
        END IF;
    END IF;
    -- This releases the lock.
    RAISE raise_exception;
EXCEPTION WHEN raise_exception OR lock_not_available OR syntax_error OR undefined_table OR invalid_schema_name OR insufficient_privilege THEN
    RETURN;
END $$;

-- Replaces each character that has no UTF-8 form, and appends suffix if there is any. See UntranslatableText.java.
CREATE OR REPLACE FUNCTION slicerelay.escape_untranslatable(value text, suffix text) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    marker text := E'\x7f\x01\x7f\x02';
    -- SQL_ASCII has bytes in place of characters, and passes on those that are valid UTF-8.
    sequences text := CASE getdatabaseencoding()
        WHEN 'SQL_ASCII' THEN E'[\\xc2-\\xdf][\\x80-\\xbf]|[\\xe0-\\xef][\\x80-\\xbf]{2}|[\\xf0-\\xf4][\\x80-\\xbf]{3}|' ELSE '' END;
    piece text;
    pieces text[] := '{}';
BEGIN
    BEGIN
        IF convert_to(value, 'UTF8') IS NOT NULL AND strpos(value COLLATE "C", marker) = 0 THEN
            RETURN value;
        END IF;
    EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN
    END;
    FOR piece IN SELECT (regexp_matches(value COLLATE "C", E'[\\x01-\\x7e]+|' || marker || '|' || sequences || '.', 'g'))[1] LOOP
        BEGIN
            IF convert_to(piece, 'UTF8') = convert_to(marker, 'UTF8') THEN
                RAISE untranslatable_character;
            END IF;
        EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN
            piece := regexp_replace(
                translate(encode(convert_to(piece, getdatabaseencoding()), 'hex'), '0123456789abcdef',
                    E'\x10\x11\x12\x13\x14\x15\x16\x17\x18\x19\x1a\x1b\x1c\x1d\x1e\x1f'),
                '..', marker || E'\\&', 'g');
        END;
        pieces := pieces || piece;
    END LOOP;
    RETURN array_to_string(pieces, '') || suffix;
END $$;
