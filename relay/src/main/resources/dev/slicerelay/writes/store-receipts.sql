INSERT INTO slicerelay.receipt (nonce, office_id, device, number, state, reason, result)
SELECT * FROM unnest(?::bigint[], ?::text[], ?::text[], ?::bigint[], ?::text[], ?::text[], ?::text[])
ON CONFLICT (nonce, office_id) DO UPDATE SET device = excluded.device, number = greatest(excluded.number, receipt.number + 1),
    state = excluded.state, reason = excluded.reason, result = excluded.result
