-- The columns of the offices table and of its leaves. The parameter is the bindings. A generated column follows from the others.
WITH office AS (
    SELECT binding, (binding #>> '{attribute, relationId}')::oid AS root FROM (SELECT ?::jsonb -> 'officeId') input(binding)
)
SELECT c.oid, c.oid = root, relkind = 'r', relfilenode, attname,
    CASE WHEN attname = binding ->> 'columnName' OR binding -> 'columnIds' -> attname::text IN (binding -> 'identityColumnId', binding -> 'regionColumnId')
        OR attgenerated = '' AND has_column_privilege(root, attname, 'SELECT') THEN binding -> 'columnIds' ->> attname::text END,
    format_type(atttypid, atttypmod), a.xmin::text, ARRAY(SELECT xmin FROM pg_enum WHERE enumtypid = atttypid ORDER BY oid)::text,
    ARRAY(SELECT coalesce(original_version, version) FROM slicerelay.capture_trigger LEFT JOIN slicerelay.replaced_trigger USING (version)
        WHERE relation = c.oid ORDER BY 1)::text,
    (binding ->> 'tableId')::bigint, binding ->> 'keyForm', binding ->> 'columnId', binding ->> 'identityColumnId', root::regclass::text,
    binding ->> 'regionColumnId'
FROM office JOIN pg_class c ON c.oid = ANY (ARRAY(SELECT slicerelay.list_relations(root)) || root)
JOIN pg_attribute a ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
ORDER BY c.oid, attnum
