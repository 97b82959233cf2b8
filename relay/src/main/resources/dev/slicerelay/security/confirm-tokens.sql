-- Records the tokens that offices hold. The use of a next secret ends the previous one.
UPDATE slicerelay.credential c
SET secret_hash = u.secret_hash,
    secret_generation = c.secret_generation + (c.secret_hash <> u.secret_hash)::integer,
    fingerprint = u.fingerprint,
    rotation_nonce = CASE WHEN c.secret_hash = u.secret_hash THEN c.rotation_nonce END,
    next_secret_hash = nullif(c.next_secret_hash, u.secret_hash)
FROM unnest(?::text[], ?::text[]) AS u (secret_hash, fingerprint)
WHERE c.secret_hash = u.secret_hash OR c.next_secret_hash = u.secret_hash
