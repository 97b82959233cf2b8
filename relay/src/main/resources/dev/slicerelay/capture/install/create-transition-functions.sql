-- Whether the transition tables of an UPDATE or DELETE may have rows of inheritance children. The writer's snapshot may predate a child,
-- so a version of the table's catalog row that is not the latest proves nothing.
CREATE OR REPLACE FUNCTION slicerelay.may_have_children(relation oid) RETURNS boolean LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN coalesce((SELECT relhassubclass OR currtid2('pg_catalog.pg_class', ctid) <> ctid FROM pg_class WHERE oid = relation), true);
END $$;

-- The table that has the type of null_row. Given a constant, the planner evaluates this and the other immutable functions, so writers do not
-- pay for them. A plan that reads a table's transition table or contains its object id is invalidated with its catalog entry.
CREATE OR REPLACE FUNCTION slicerelay.find_relation(null_row anyelement) RETURNS oid LANGUAGE plpgsql IMMUTABLE
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT typrelid FROM pg_type WHERE oid = pg_typeof(null_row));
END $$;

-- Whether a statement on that table can be journaled without append_statement. It is also false if the writer's snapshot lacks a column.
CREATE OR REPLACE FUNCTION slicerelay.has_only_own_rows(null_row anyelement) RETURNS boolean LANGUAGE plpgsql IMMUTABLE
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN NOT slicerelay.may_have_children(slicerelay.find_relation(null_row));
END $$;

CREATE OR REPLACE FUNCTION slicerelay.fetch_images(images refcursor, row_count integer) RETURNS SETOF text LANGUAGE plpgsql STRICT AS $$
BEGIN
    RETURN QUERY EXECUTE pg_catalog.format('FETCH %s FROM %I', row_count, images);
END $$;

CREATE OR REPLACE FUNCTION slicerelay.fetch_pairs(pairs refcursor, row_count integer) RETURNS TABLE (old_image text, new_image text)
LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY EXECUTE pg_catalog.format('FETCH %s FROM %I', row_count, pairs);
END $$;

-- The queries of the old and new images of an UPDATE: from transition tables of one row, from any transition tables, and from two parameters.
-- A large value that is equal in both versions of a row is NULL in both images, which then start with a tilde. That holds for any column, and
-- the queries fail if the table has fewer columns than they name, so an obsolete result is safe unless a column has been added.
-- Relays would read the table in place of such a record if it changed the key, or if it could have text without a UTF-8 form.
CREATE OR REPLACE FUNCTION slicerelay.build_pair_queries(relation oid) RETURNS text[] LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    is_equal text := 'pg_catalog.record_image_eq(ROW(o.c%1$s), ROW(n.c%1$s))';
    -- Equal chunk ids prove that without a read of the value.
    has_same_chunks text := CASE WHEN to_regproc('pg_catalog.pg_column_toast_chunk_id') IS NOT NULL THEN
        'pg_catalog.oideq(pg_catalog.pg_column_toast_chunk_id(o.c%1$s), pg_catalog.pg_column_toast_chunk_id(n.c%1$s)) OR ' ELSE '' END;
    key_numbers smallint[];
    parts record;
    query text;
BEGIN
    IF getdatabaseencoding() NOT IN ('UTF8', 'LATIN1') THEN
        RETURN NULL;
    END IF;
    -- A key that only the partition has is not the one that relays use.
    key_numbers := (SELECT conkey FROM pg_constraint WHERE conrelid = relation AND contype = 'p'
        AND EXISTS (SELECT FROM pg_constraint WHERE conrelid = coalesce(pg_partition_root(relation), relation) AND contype = 'p'));
    -- OfficeTracker compares whole rows of the offices table.
    IF key_numbers IS NULL OR EXISTS (
        SELECT FROM slicerelay.installation
        WHERE (bindings::json #>> '{officeId, attribute, relationId}')::oid IN (relation, pg_partition_root(relation))
    ) THEN
        RETURN NULL;
    END IF;
    SELECT string_agg('c' || attnum, ', ' ORDER BY attnum) AS aliases,
        string_agg(format(CASE WHEN may_be_large THEN 'CASE WHEN same%1$s THEN NULL ELSE %%1$s.c%1$s END' ELSE '%%1$s.c%1$s' END, attnum),
            ', ' ORDER BY attnum) AS fields,
        string_agg(format(is_equal, attnum), ' AND ') FILTER (WHERE attnum = ANY (key_numbers)) AS has_same_key,
        string_agg(format('pg_catalog.int4gt(pg_catalog.pg_column_size(o.c%1$s), 1000) AND %%1$s AND (' || has_same_chunks || is_equal
            || ') AS same%1$s', attnum), ', ') FILTER (WHERE may_be_large) AS tests,
        string_agg('same' || attnum, ' OR ') FILTER (WHERE may_be_large) AS is_partial
    INTO parts
    FROM pg_attribute, LATERAL (SELECT attstorage IN ('x', 'e') AND attnum <> ALL (key_numbers)
        AND NOT (atttypid = ANY ('{varchar, bpchar}'::regtype[]) AND atttypmod BETWEEN 0 AND 1000)) large(may_be_large)
    WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped;
    IF parts.tests IS NULL THEN
        RETURN NULL;
    END IF;
    query := format($sql$SELECT pg_catalog.concat(CASE WHEN %1$s THEN '~' END, ROW(%2$s)), pg_catalog.concat(CASE WHEN %1$s THEN '~' END, ROW(%3$s))
        FROM %%s, LATERAL (SELECT %4$s OFFSET 0) test$sql$,
        parts.is_partial, format(parts.fields, 'o'), format(parts.fields, 'n'), format(parts.tests, parts.has_same_key));
    -- No setting turns a full join into a nested loop.
    RETURN ARRAY[format(query, format('old_rows o(%1$s), new_rows n(%1$s)', parts.aliases)),
        format(query, format('(SELECT *, pg_catalog.row_number() OVER () FROM old_rows) o(%1$s, number)
            FULL JOIN (SELECT *, pg_catalog.row_number() OVER () FROM new_rows) n(%1$s, number) ON o.number OPERATOR(pg_catalog.=) n.number',
            parts.aliases)),
        -- OFFSET 0 keeps the planner from copying a parameter for each of its columns.
        format(query, format('(SELECT $1, $2 OFFSET 0) pair(old_row, new_row), LATERAL (SELECT (old_row).*) o(%1$s), LATERAL (SELECT (new_row).*) n(%1$s)',
            parts.aliases))];
END $$;

-- The queries are planned at each execution, so statement triggers use them only if most of the table is large values.
CREATE OR REPLACE FUNCTION slicerelay.find_pair_queries(null_row anyelement) RETURNS text[] LANGUAGE plpgsql IMMUTABLE
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT slicerelay.build_pair_queries(oid) FROM pg_class
        WHERE oid = slicerelay.find_relation(null_row) AND pg_relation_size(reltoastrelid) > 4 * pg_relation_size(oid));
END $$;

CREATE OR REPLACE FUNCTION slicerelay.find_row_query(null_row anyelement) RETURNS text LANGUAGE plpgsql IMMUTABLE
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN CASE WHEN slicerelay.has_only_own_rows(null_row) THEN (slicerelay.build_pair_queries(slicerelay.find_relation(null_row)))[3] END;
END $$;
