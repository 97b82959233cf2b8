-- Format argument: an expression that normalizes office_id. The parameter is an array of normalized ids, or NULL for all.
SELECT %1$s, office_id, value::text, (SELECT hashes FROM slicerelay.office_values v WHERE v.office_id = e.office_id)
FROM slicerelay.control_entry e WHERE kind = 'office' AND (?::text[] IS NULL OR %1$s = ANY (?::text[]))
ORDER BY value -> 'absentSinceMicros' = '0'
