-- As read-head.sql of format 7. An unchanged revision continues the cursor, and any other needs all entries.
SELECT installation_id, 0, stamp, ?::bigint = 0 AND stamp = ?, slicerelay.to_micros(now())
FROM slicerelay.security, concat_ws('/', revision, (SELECT pause_revision FROM slicerelay.installation), (
    -- A token's identity is that of its office's row, which is read a second after its last change, and each minute while changes continue.
    SELECT CASE WHEN changed_at < now() - interval '1 second' THEN changed_at ELSE date_trunc('minute', changed_at) END
    FROM slicerelay.office_table)) stamp
WHERE 4 = (SELECT count(*) FROM pg_constraint WHERE contype = 'p'
    AND conrelid = ANY ('{slicerelay.security, slicerelay.tls_identity, slicerelay.credential, slicerelay.revocation}'::text[]::regclass[]))
