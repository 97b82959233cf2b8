-- The office ids that the schema stores, with those of valid tokens first.
SELECT office_id, 1 AS priority FROM slicerelay.credential
UNION SELECT office_id, 2 FROM slicerelay.office_pause
UNION SELECT office_id, 3 FROM slicerelay.revocation WHERE office_id IS NOT NULL
ORDER BY priority, office_id
