-- The columns of the given tables that have a default, with the sequence that it reads, or 0.
SELECT a.attrelid, a.attname, a.attgenerated <> '' AS is_generated,
       coalesce(
           (SELECT min(refobjid) FROM pg_depend JOIN pg_class ON pg_class.oid = refobjid AND relkind = 'S'
            WHERE classid = 'pg_attrdef'::regclass AND objid = d.oid AND refclassid = 'pg_class'::regclass),
           (SELECT min(objid) FROM pg_depend
            WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass AND refobjid = a.attrelid
                AND refobjsubid = a.attnum AND deptype = 'i' AND a.attidentity <> ''),
           0) AS sequence_id,
       a.attidentity = '' AND a.attgenerated = '' AND coalesce(starts_with(d.adbin::text, '{CONST'), true) AS is_constant
FROM pg_attribute a LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
WHERE a.attrelid = ANY (?::bigint[]::oid[]) AND a.attnum > 0 AND NOT a.attisdropped
    AND (a.attidentity <> '' OR a.attgenerated <> '' OR d.oid IS NOT NULL OR (SELECT typdefaultbin IS NOT NULL FROM pg_type WHERE oid = a.atttypid))
