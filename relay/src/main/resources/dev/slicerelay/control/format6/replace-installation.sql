DELETE FROM slicerelay.credential;
DELETE FROM slicerelay.tls_identity;
DELETE FROM slicerelay.revocation;
UPDATE slicerelay.security SET installation_id = uuid_hash_extended(gen_random_uuid(), 0), restore_pending = false
