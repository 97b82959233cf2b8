-- The office ids that the schema stores, with those of tracked offices and valid tokens first.
SELECT office_id, CASE kind WHEN 'office' THEN 1 WHEN 'token' THEN 2 ELSE 4 END AS priority FROM {entries} entry WHERE office_id IS NOT NULL
UNION SELECT office_id, 3 FROM slicerelay.office_pause
ORDER BY priority, office_id
