INSERT INTO slicerelay.rejected_write (write_key, number, office_id, device, write_id, nonces, operations, byte_count, position, names_id,
    lost_result, cause, reason, server_message, waived_causes, disproven_operations)
VALUES (?::text::uuid, ?, ?, ?, ?, ?::bigint[], ?, ?, ?::bigint[], ?, ?, ?, ?, ?, ?::text[], ?::integer[])
ON CONFLICT (write_key) DO UPDATE SET rejected_at = pg_catalog.now(), cause = excluded.cause, reason = excluded.reason,
    server_message = excluded.server_message, waived_causes = excluded.waived_causes
