INSERT INTO slicerelay.write_log (write_key, digest, names_id, is_reused, device, state, reason, result, table_ids)
SELECT key::uuid, digest, names_id, is_reused, device, state, reason, result, table_ids::bigint[]
FROM unnest(?::text[], ?::bigint[], ?::bigint[], ?::boolean[], ?::text[], ?::text[], ?::text[], ?::text[], ?::text[])
    entry(key, digest, names_id, is_reused, device, state, reason, result, table_ids)
