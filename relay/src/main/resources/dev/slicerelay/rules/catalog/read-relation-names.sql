-- Of the relations that a rules file could name, and the receipts of office writes: all if the first parameter is true. Otherwise those with
-- the given ids, with one of the given names in ASCII lower case, or with a name whose case this query cannot fold.
SELECT c.oid, n.nspname, c.relname
FROM pg_class c
JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind IN ('r', 'p', 'v', 'm', 'f') AND n.nspname <> 'information_schema' AND n.nspname !~ '^pg_'
    AND (n.nspname <> 'slicerelay' OR c.relname = 'receipt')
    AND (? OR c.oid::bigint IN (SELECT unnest(?::bigint[])) OR lower(c.relname::text COLLATE "C") IN (SELECT unnest(?::text[]))
        OR c.relname ~ '[^ -~]')
