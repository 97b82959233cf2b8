-- For each column of each leaf relation of a table: everything that changes when rows or their layout change without a record.
WITH RECURSIVE root AS (
    SELECT ?::oid AS root_id
), domain_base(name, number, type_id) AS (
    SELECT attname, attnum, atttypid FROM root JOIN pg_attribute ON attrelid = root_id AND attnum > 0 AND NOT attisdropped
    UNION ALL SELECT name, number, typbasetype FROM domain_base JOIN pg_type t ON t.oid = type_id AND typtype = 'd'
), custom_cast_target(id) AS (
    SELECT casttarget FROM pg_cast WHERE castmethod = 'b' AND oid >= 16384
    UNION SELECT casttarget FROM custom_cast_target JOIN pg_cast ON castsource = id AND castmethod = 'b'
), root_column AS MATERIALIZED (
    SELECT name, number, CASE type_id WHEN 'varchar'::regtype THEN 'text'::regtype::oid ELSE type_id END AS type_id,
        -- See Attribute.TextForm. ALTER TYPE turns xml into a string type without a rewrite, and its output omits the declaration.
        CASE WHEN type_id IN (TABLE custom_cast_target) THEN 'CUSTOM_CAST'
            WHEN slicerelay.has_fixed_text(type_id) AND typcategory <> 'S' THEN 'VERIFIABLE'
            ELSE 'UNVERIFIABLE' END AS text_form,
        slicerelay.has_fixed_text(type_id) AS has_fixed_text
    FROM domain_base JOIN pg_type t ON t.oid = type_id AND typtype <> 'd'
), leaf AS MATERIALIZED (
    SELECT c.oid AS id, relfilenode, relnatts, (
        SELECT string_agg(coalesce(original_version, version), ',' ORDER BY name)
        FROM slicerelay.capture_trigger LEFT JOIN slicerelay.replaced_trigger USING (version) WHERE relation = c.oid
    ) AS trigger_version, EXISTS (SELECT FROM slicerelay.capture_trigger WHERE relation = c.oid AND level = 1) AS uses_writer_settings
    FROM root, slicerelay.list_relations(root_id) id JOIN pg_class c ON c.oid = id AND c.relkind = 'r'
)
SELECT id, relfilenode, trigger_version, relnatts, attnum, number, type_id, a.xmin::text::bigint AS version,
    CASE WHEN uses_writer_settings AND NOT has_fixed_text THEN 'WRITER_DEPENDENT' ELSE text_form END AS text_form,
    CASE attgenerated WHEN 'v' THEN (SELECT oid FROM pg_attrdef WHERE adrelid = id AND adnum = attnum) END AS expression_id,
    -- No initial value is as long as this prefix.
    left(array_to_string(attmissingval, ''), 1001) AS missing_value
FROM leaf JOIN pg_attribute a ON attrelid = id JOIN root_column ON name = attname
ORDER BY id, attnum
