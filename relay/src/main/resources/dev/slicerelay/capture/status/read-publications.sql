-- The publications that include a table of the schema slicerelay, or would once it exists.
SELECT quote_ident(pubname) FROM pg_publication p
WHERE puballtables OR (SELECT oid FROM pg_namespace WHERE nspname = 'slicerelay') IN (
    SELECT pnnspid FROM pg_publication_namespace WHERE pnpubid = p.oid
    UNION ALL SELECT relnamespace FROM pg_publication_rel JOIN pg_class c ON c.oid = prrelid WHERE prpubid = p.oid)
ORDER BY 1
