SELECT ARRAY(SELECT DISTINCT id FROM unnest(?::bigint[]::oid[]) root, slicerelay.list_types(root) id WHERE id >= 16384)::text
