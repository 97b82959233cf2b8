-- The captured tables of source schema 3, except one, with the columns that its bindings do not exclude.
-- A dump does not preserve the stored object ids, so a restored one has no result.
WITH excluded AS (
    SELECT (bound.value ->> 'id')::oid AS relation, number::smallint
    FROM slicerelay.installation, json_each(bindings::json -> 'tables') bound,
        json_each(bound.value -> 'excludedColumns') exclusion, json_array_elements_text(exclusion.value) number
)
SELECT c.oid::bigint, concat(nullif(nspname, 'public') || '.', relname),
    array_agg(attnum::integer ORDER BY attnum), array_agg(attname::text ORDER BY attnum)
FROM json_array_elements((SELECT state::json -> 'tables' FROM slicerelay.catalog_state ORDER BY first_horizon DESC LIMIT 1)) captured
JOIN pg_class c ON c.oid = (captured ->> 'id')::oid
JOIN pg_namespace n ON n.oid = relnamespace
JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
WHERE c.oid::bigint <> ? AND (c.oid, attnum) NOT IN (TABLE excluded)
    AND (SELECT origin = slicerelay.get_origin() FROM slicerelay.epoch ORDER BY first_horizon DESC LIMIT 1)
GROUP BY 1, 2 ORDER BY 2
