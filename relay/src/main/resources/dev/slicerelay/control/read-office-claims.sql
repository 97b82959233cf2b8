-- The identity and the tracked row of each of an array of office ids.
SELECT office_id, value::text, hashes, (SELECT layout::jsonb ->> 'identityColumnId' FROM slicerelay.office_tracker)
FROM slicerelay.control_entry LEFT JOIN slicerelay.office_values USING (office_id)
WHERE kind = 'office' AND office_id = ANY (?::text[])
