-- For each column of each leaf relation of some tables: everything that changes when rows or their layout change without a record.
WITH RECURSIVE root AS (
    SELECT unnest(?::oid[]) AS root_id
), domain_base(root_id, name, number, type_id) AS (
    SELECT root_id, attname, attnum, atttypid FROM root JOIN pg_attribute ON attrelid = root_id AND attnum > 0 AND NOT attisdropped
    UNION ALL SELECT root_id, name, number, typbasetype FROM domain_base JOIN pg_type t ON t.oid = type_id AND typtype = 'd'
), custom_cast_target(id) AS (
    SELECT casttarget FROM pg_cast WHERE castmethod = 'b' AND oid >= 16384
    UNION SELECT casttarget FROM custom_cast_target JOIN pg_cast ON castsource = id AND castmethod = 'b'
), base_type AS MATERIALIZED (
    SELECT type_id AS base_id, CASE type_id WHEN 'varchar'::regtype THEN 'text'::regtype::oid ELSE type_id END AS type_id,
        -- See Attribute.TextForm. ALTER TYPE turns xml into a string type without a rewrite, and its output omits the declaration.
        CASE WHEN type_id IN (TABLE custom_cast_target) THEN 'CUSTOM_CAST'
            WHEN slicerelay.has_fixed_text(type_id) AND typcategory <> 'S' THEN 'VERIFIABLE'
            ELSE 'UNVERIFIABLE' END AS text_form,
        slicerelay.has_fixed_text(type_id) AS has_fixed_text
    FROM (SELECT DISTINCT type_id FROM domain_base) used JOIN pg_type t ON t.oid = type_id AND typtype <> 'd'
), own_function AS MATERIALIZED (
    SELECT array_agg(oid) FILTER (WHERE proname ~ '^capture_[0-9]') AS row_ids,
        array_agg(oid) FILTER (WHERE proname ~ '1$') AS level_1_ids, array_agg(oid) FILTER (WHERE proname ~ 'insert') AS statement_ids
    FROM pg_proc WHERE proname IN ('capture_1', 'capture_2', 'capture_3', 'capture_insert_1', 'capture_insert_2')
        AND pronamespace = 'slicerelay'::regnamespace
), leaf AS MATERIALIZED (
    -- Only a table with statement triggers needs the view, which would take longer than the rest for thousands of partitions.
    SELECT root_id, c.oid AS id, relfilenode, relnatts, uses_writer_settings, CASE WHEN has_statement_triggers THEN (
        SELECT string_agg(coalesce(original_version, version), ',' ORDER BY name)
        FROM slicerelay.capture_trigger LEFT JOIN slicerelay.replaced_trigger USING (version) WHERE relation = c.oid
    ) ELSE array_to_string(row_versions, ',') END AS trigger_version
    FROM own_function, root, slicerelay.list_relations(root_id) id, LATERAL (SELECT * FROM pg_class WHERE oid = id AND relkind = 'r' OFFSET 0) c, LATERAL (
        SELECT bool_or(tgfoid = ANY (level_1_ids)) AS uses_writer_settings, bool_or(tgfoid = ANY (statement_ids)) AS has_statement_triggers,
            array_agg(coalesce((SELECT original_version FROM slicerelay.replaced_trigger WHERE version = t.oid || '/' || t.xmin),
                t.oid || '/' || t.xmin) ORDER BY tgname) FILTER (WHERE tgfoid = ANY (row_ids)) AS row_versions
        FROM pg_trigger t WHERE tgrelid = c.oid AND tgfoid = ANY (row_ids || statement_ids)
    ) triggers
), attribute AS MATERIALIZED (
    SELECT * FROM leaf, LATERAL (
        SELECT xmin::text::bigint AS version, attnum, attname, attgenerated, attmissingval FROM pg_attribute WHERE attrelid = id AND attnum > 0 OFFSET 0
    ) a
), root_column AS MATERIALIZED (
    SELECT root_id, name AS attname, number, base_type.* FROM domain_base JOIN base_type ON base_id = domain_base.type_id
)
SELECT root_id, id, relfilenode, trigger_version, relnatts, attnum, number, type_id, version,
    CASE WHEN uses_writer_settings AND NOT has_fixed_text THEN 'WRITER_DEPENDENT' ELSE text_form END AS text_form,
    CASE attgenerated WHEN 'v' THEN (SELECT oid FROM pg_attrdef WHERE adrelid = id AND adnum = attnum) END AS expression_id,
    -- No initial value is as long as this prefix.
    left(array_to_string(attmissingval, ''), 1001) AS missing_value
FROM attribute JOIN root_column USING (root_id, attname)
ORDER BY id, attnum
