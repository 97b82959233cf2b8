-- Parameters: the object ids of some tables, and those of the tables that they have replaced. Returns the tables that may never have
-- existed beside their predecessor: that is gone, and the catalog shows no rename. Only a rename or a change of the owner updates a row
-- type after its creation, and the second also updates the owner's dependency and the TOAST table in the same command.
SELECT c.oid FROM unnest(?::bigint[]::oid[], ?::bigint[]::oid[]) input(new_id, old_id)
JOIN pg_class c ON c.oid = new_id JOIN pg_type t ON t.oid = reltype JOIN pg_attribute a ON attrelid = c.oid AND attname = 'ctid'
WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = old_id) AND (
    t.xmin = a.xmin AND t.cmin = a.cmin
    OR EXISTS (SELECT FROM pg_shdepend d WHERE classid = c.tableoid AND objid = c.oid AND d.xmin = t.xmin AND d.cmin = t.cmin)
    OR EXISTS (SELECT FROM pg_class toast WHERE toast.oid = c.reltoastrelid AND toast.xmin = t.xmin AND toast.cmin = t.cmin))
