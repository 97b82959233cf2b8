-- Parameters: the ids of the tables to omit, and whether to include tables that the latest catalog state lacks.
SELECT DISTINCT relation::regclass::text FROM slicerelay.capture_trigger
WHERE NOT cloned AND relation <> ALL (?::oid[])
    AND (? OR relation = ANY ((SELECT relations FROM slicerelay.catalog_state ORDER BY first_horizon DESC LIMIT 1)::oid[]))
