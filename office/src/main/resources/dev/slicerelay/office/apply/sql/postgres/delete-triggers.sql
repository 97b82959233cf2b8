-- One row for each table or partition that has a local trigger or rule on DELETE. Bit 3 of tgtype denotes that event.
SELECT 1 FROM tree
WHERE EXISTS (SELECT FROM pg_trigger WHERE tgrelid = id AND NOT tgisinternal AND tgtype & 8 <> 0 AND tgname !~ '_slicerelay_')
    OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = id AND ev_type = '4')
