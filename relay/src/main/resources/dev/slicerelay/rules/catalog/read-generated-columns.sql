-- Each generated column with each column that its expression reads. A partition may have its own expression.
SELECT generated.attrelid, generated.attname AS generated_name, input.attname AS input_name
FROM pg_attrdef expression
JOIN pg_attribute generated ON generated.attrelid = adrelid AND generated.attnum = adnum AND generated.attgenerated <> ''
JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = expression.oid
    AND refclassid = 'pg_class'::regclass AND refobjid = adrelid AND refobjsubid <> adnum
JOIN pg_attribute input ON input.attrelid = adrelid AND input.attnum = refobjsubid
WHERE adrelid = ANY (?::bigint[]::oid[])
