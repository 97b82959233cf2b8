UPDATE slicerelay.rejected_write SET nonces = nonces || input.nonce
FROM (SELECT ?::text::uuid AS key, ?::bigint AS nonce) input WHERE write_key = key AND nonce <> ALL (nonces)
