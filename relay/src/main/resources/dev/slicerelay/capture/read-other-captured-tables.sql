-- Parameters: the ids of the tables to omit, and whether to include tables that the latest catalog state lacks.
-- Only its owner can lock a table and drop its trigger, but dropping the schema slicerelay removes every trigger.
SELECT DISTINCT relation::regclass::text FROM slicerelay.capture_trigger JOIN pg_class c ON c.oid = relation
WHERE NOT cloned AND pg_has_role(relowner, 'USAGE') AND relation <> ALL (?::oid[])
    AND (? OR relation = ANY ((SELECT relations FROM slicerelay.catalog_state ORDER BY first_horizon DESC LIMIT 1)::oid[]))
