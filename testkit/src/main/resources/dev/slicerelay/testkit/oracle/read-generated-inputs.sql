-- Each generated column, with the columns that occur as variables in the node tree of its expression.
SELECT attrelid, attname,
       ARRAY(SELECT input.attname::text FROM pg_attribute input
             WHERE input.attrelid = adrelid AND adbin::text LIKE '%:varattno ' || input.attnum || ' %') AS input_names
FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum AND attgenerated <> ''
