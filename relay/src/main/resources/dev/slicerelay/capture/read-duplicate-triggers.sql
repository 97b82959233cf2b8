SELECT relation::regclass::text FROM slicerelay.capture_trigger JOIN pg_class c ON c.oid = relation
WHERE NOT cloned AND pg_has_role(relowner, 'USAGE') GROUP BY relation HAVING count(*) > 1
