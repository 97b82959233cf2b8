-- The catalog objects on which some tables depend, and their checksum. Parameters: the tables' ids, and the vacant names.
WITH input AS (
    SELECT ?::bigint[]::oid[] AS roots, ?::text[]::name[] AS vacant_names
), user_type AS (
    SELECT DISTINCT t.oid, t.typrelid
    FROM input, unnest(roots) root, slicerelay.list_types(root) id JOIN pg_type t ON t.oid = id
    WHERE t.typnamespace <> 'pg_catalog'::regnamespace
), watched AS MATERIALIZED (
    SELECT ARRAY(SELECT slicerelay.list_relations(root) FROM input, unnest(roots) root
            UNION SELECT typrelid FROM user_type WHERE typrelid <> 0 ORDER BY 1) AS relations,
        ARRAY(SELECT oid FROM user_type) AS types
)
SELECT relations::text, types::text, slicerelay.compute_checksum(relations, types, vacant_names) FROM input, watched
