-- The versions of the enum labels and composite types that the text of each table's values depends on.
SELECT root_id, version
FROM unnest(?::oid[]) root_id, slicerelay.list_types(root_id) id JOIN pg_type t ON t.oid = id, LATERAL (
    SELECT oid || '/' || xmin FROM pg_enum WHERE enumtypid = t.oid
    UNION ALL
    SELECT attrelid || '/' || string_agg(atttypid::text, ',' ORDER BY attnum)
    FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 GROUP BY attrelid
) versions(version)
