-- Both parameters are the same array of keys, or NULL for all. office_id is the key of a device (DeviceId).
SELECT *, is_suspended IS NOT NULL AS has_token
FROM (SELECT * FROM timed_office WHERE (office_id = ANY (?::text[])) IS NOT FALSE) office
FULL JOIN (
    SELECT device_key AS office_id, bool_and(is_paused OR is_suspended AND office_exists) AS is_suspended
    FROM {tokens} token WHERE NOT is_edge AND (device_key = ANY (?::text[])) IS NOT FALSE GROUP BY device_key
) token USING (office_id)
ORDER BY length(split_part(office_id, chr(31), 1)), office_id
