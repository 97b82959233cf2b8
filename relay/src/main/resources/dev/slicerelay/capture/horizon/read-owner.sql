SELECT pg_has_role(c.relowner, 'USAGE'), c.relowner::regrole::text
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE n.nspname = 'slicerelay' AND c.relname = 'installation'
