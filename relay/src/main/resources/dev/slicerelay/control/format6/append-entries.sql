-- Applies the entries in the setting slicerelay.entries to the tables of format 6, in their order.
DO $$
DECLARE
    entry record;
BEGIN
    FOR entry IN
        SELECT *, "officeId" AS office, split_part(key, '/', 2) AS token_key
        FROM jsonb_to_recordset(nullif(current_setting('slicerelay.entries'), '')::jsonb) AS (key text, kind text, version bigint, "officeId" text, value jsonb)
    LOOP
        CASE entry.kind
        WHEN 'revocation', 'office_revocation' THEN
            INSERT INTO slicerelay.revocation (id, office_id)
            VALUES (entry.key, CASE entry.kind WHEN 'office_revocation' THEN entry.office END) ON CONFLICT DO NOTHING;
            DELETE FROM slicerelay.credential WHERE uid = CASE length(entry.key) WHEN 36 THEN entry.key::uuid END;
            DELETE FROM slicerelay.tls_identity WHERE encode(sha256(certificate), 'hex') = entry.key;
        WHEN 'certificate' THEN
            INSERT INTO slicerelay.tls_identity (generation, certificate, private_key)
            SELECT coalesce(max(generation), 0) + 1, decode(entry.value ->> 'certificate', 'hex'), decode(entry.value ->> 'privateKey', 'hex')
            FROM slicerelay.tls_identity HAVING bool_or(encode(sha256(certificate), 'hex') = entry.key) IS NOT TRUE;
        WHEN 'secrets' THEN
            UPDATE slicerelay.security SET admin_password = entry.value ->> 'adminPassword', command_secret = entry.value ->> 'commandSecret', revision = DEFAULT;
        WHEN 'token' THEN
            CONTINUE WHEN EXISTS (SELECT FROM slicerelay.revocation WHERE id = entry.key);
            UPDATE slicerelay.credential SET secret_generation = (entry.value ->> 'generation')::bigint, secret_hash = entry.value ->> 'hash',
                fingerprint = entry.value ->> 'fingerprint', next_secret_hash = entry.value ->> 'nextHash',
                rotation_nonce = coalesce((entry.value ->> 'nextNonce')::uuid, CASE secret_hash WHEN entry.value ->> 'hash' THEN rotation_nonce END)
            WHERE uid = entry.key::uuid AND 2 * secret_generation + (next_secret_hash IS NOT NULL)::integer <= entry.version;
            CONTINUE WHEN EXISTS (SELECT FROM slicerelay.credential WHERE uid = entry.key::uuid);
            -- A new token has no identity yet. A lost one is paused, because this format cannot prove that its branch has the id.
            INSERT INTO slicerelay.credential (id, uid, office_id, secret_generation, secret_hash, fingerprint, next_secret_hash, rotation_nonce,
                created_at, absent_since, first_horizon, observed_horizon)
            OVERRIDING SYSTEM VALUE
            SELECT setval('slicerelay.credential_id_seq', greatest(nextval('slicerelay.credential_id_seq'), (SELECT max(id) + 1 FROM slicerelay.credential))),
                entry.key::uuid, entry.office, (entry.value ->> 'generation')::bigint, entry.value ->> 'hash', entry.value ->> 'fingerprint',
                entry.value ->> 'nextHash', (entry.value ->> 'nextNonce')::uuid, to_timestamp((entry.value ->> 'createdMicros')::bigint / 1e6),
                CASE WHEN entry.value ->> 'identity' IS NOT NULL THEN slicerelay.get_reuse_marker() END, horizon, horizon
            FROM slicerelay.find_present_horizon() horizon;
        WHEN 'rotation' THEN
            UPDATE slicerelay.credential SET rotation_nonce = coalesce(rotation_nonce, (entry.value ->> 'nonce')::uuid)
            WHERE uid = entry.token_key::uuid AND entry.version < 0;
        WHEN 'binding' THEN
            UPDATE slicerelay.credential SET absent_since = now()
            WHERE uid = entry.token_key::uuid AND entry.version < 0 AND entry.value -> 'suspended' = 'true';
        WHEN 'pause' THEN
            CONTINUE WHEN EXISTS (
                SELECT FROM slicerelay.pause_command WHERE revision > entry.version AND (office_id IS NULL OR office_id = entry.office));
            DELETE FROM slicerelay.pause_command WHERE revision <= entry.version AND (entry.office IS NULL OR office_id = entry.office);
            INSERT INTO slicerelay.pause_command VALUES (entry.office, (entry.value -> 'paused')::boolean, entry.version);
        ELSE
            NULL;
        END CASE;
    END LOOP;
END $$
