SELECT entry.* FROM pg_catalog.unnest(?::text[]::uuid[]) key, LATERAL (
    SELECT write_key, digest, names_id, is_reused, device, state, reason, result, table_ids
    FROM slicerelay.write_log WHERE write_key = key OFFSET 0
) entry
