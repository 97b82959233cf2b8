INSERT INTO slicerelay.credential (fingerprint, office_id, secret_hash)
SELECT ?, * FROM unnest(?::text[], ?::text[])
