-- Makes next secrets valid. A relay sends one to its office only after it has read the hash back.
UPDATE slicerelay.credential c
SET next_secret_hash = u.next_secret_hash
FROM unnest(?::text[], ?::text[]) AS u (secret_hash, next_secret_hash)
WHERE c.secret_hash = u.secret_hash AND c.rotation_nonce IS NOT NULL
