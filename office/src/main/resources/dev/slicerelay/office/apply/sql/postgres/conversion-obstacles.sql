-- A version of the objects, owners and memberships that can prevent the conversion of a replicated column, and one of the
-- exceptions, whose rows can have outdated values.
SELECT concat_ws(' ',
        (SELECT sum(hashtext(concat_ws(' ', objid, refobjsubid, relowner)))
            FROM pg_trigger
            JOIN pg_depend ON (refclassid, refobjid) = ('pg_class'::regclass, tgrelid)
            LEFT JOIN pg_rewrite r ON (r.tableoid, r.oid) = (classid, objid)
            LEFT JOIN pg_constraint k ON (k.tableoid, k.oid) = (classid, objid)
            LEFT JOIN pg_class t ON t.oid = coalesce(ev_class, conrelid)
            WHERE tgname = '_slicerelay_notify'),
        (SELECT count(*) FROM pg_publication_tables),
        (SELECT sum(oid::bigint) FROM pg_roles WHERE pg_has_role(oid, 'USAGE'))),
    (SELECT coalesce(sum(hashtext(table_index || row_key::text)), 0) FROM _slicerelay_exception)
