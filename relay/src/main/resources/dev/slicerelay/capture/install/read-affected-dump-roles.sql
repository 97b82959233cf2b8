-- The login roles that may read every table that pg_dump locks outside the schema slicerelay, but not all rows inside it.
WITH dumped AS MATERIALIZED (
    SELECT c.oid, relnamespace, nspname = 'slicerelay' AS is_ours
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE (relkind IN ('r', 'p') OR relkind = 'S' AND nspname = 'slicerelay')
        AND nspname !~ '^pg_' AND nspname <> 'information_schema'
        AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = c.tableoid AND objid = c.oid AND deptype = 'e')
), access AS (
    SELECT rolname, NOT rolbypassrls AS has_row_security,
        bool_and(can_read) FILTER (WHERE NOT is_ours) AS reads_others, bool_and(can_read) FILTER (WHERE is_ours) AS reads_ours
    FROM pg_roles r, dumped d,
        LATERAL (SELECT has_schema_privilege(r.oid, relnamespace, 'USAGE') AND has_table_privilege(r.oid, d.oid, 'SELECT')) p(can_read)
    WHERE rolcanlogin AND NOT pg_has_role(r.oid, (SELECT nspowner FROM pg_namespace WHERE nspname = 'slicerelay'), 'USAGE')
    GROUP BY rolname, rolbypassrls
)
SELECT quote_ident(rolname), NOT reads_ours, has_row_security FROM access
WHERE reads_others AND (has_row_security OR NOT reads_ours)
ORDER BY rolname
