-- The id of each valid token that a migration may have given to another row, and NULL for each such id without a token.
-- The argument is a Bindings.BoundOfficeId, as the hexadecimal form of its JSON.
SELECT DISTINCT office_id
FROM (SELECT convert_from(decode('%s', 'hex'), 'UTF8')::jsonb) input(binding)
CROSS JOIN slicerelay.find_renumbered_offices(binding) renumbered_id
LEFT JOIN slicerelay.credential ON slicerelay.normalize_office_id(office_id, binding ->> 'keyForm') = renumbered_id
    AND NOT slicerelay.is_suspended(office_exists, absent_since)
    AND confirmed_horizon IS DISTINCT FROM (SELECT coalesce(max(number), 0) FROM slicerelay.horizon)
ORDER BY office_id
