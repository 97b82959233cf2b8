-- Whether row security applies to a replicated table; a replicated table, or one at the other end of its foreign keys, whose policies may
-- hide or refuse a row of the current role; and whether the session has row_security on.
WITH replicated (id) AS (
    SELECT tgrelid FROM pg_trigger WHERE tgname = '_slicerelay_notify'
), related (id) AS (
    TABLE replicated
    UNION SELECT conrelid FROM pg_constraint WHERE confrelid IN (TABLE replicated)
    UNION SELECT confrelid FROM pg_constraint WHERE contype = 'f' AND conrelid IN (TABLE replicated)
    UNION SELECT t.oid FROM unnest(?::text[], ?::text[]) input (namespace, name)
        JOIN pg_namespace n ON nspname = input.namespace::name
        JOIN pg_class t ON (relname, relnamespace) = (input.name::name, n.oid)
), policy AS (
    SELECT polrelid, polcmd, polpermissive,
        pg_get_expr(CASE polcmd WHEN 'a' THEN polwithcheck ELSE polqual END, polrelid) IS NOT DISTINCT FROM 'true'
            AND coalesce(pg_get_expr(polwithcheck, polrelid), 'true') = 'true' AS accepts_all
    FROM pg_policy
    WHERE polrelid IN (TABLE related)
        AND EXISTS (SELECT FROM unnest(polroles) grantee WHERE CASE grantee WHEN 0 THEN true ELSE pg_has_role(grantee, 'USAGE') END)
)
SELECT EXISTS (SELECT FROM replicated WHERE row_security_active(id)),
    (SELECT min(id::regclass::text) FROM related
        WHERE row_security_active(id)
            AND (EXISTS (SELECT FROM policy WHERE polrelid = id AND NOT polpermissive AND NOT accepts_all)
                OR EXISTS (SELECT FROM unnest('{r,a,w,d}'::"char"[]) command WHERE NOT EXISTS (
                    SELECT FROM policy WHERE polrelid = id AND polpermissive AND accepts_all AND polcmd IN ('*', command))))),
    current_setting('row_security')::boolean
