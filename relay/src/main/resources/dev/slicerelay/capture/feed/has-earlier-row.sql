SELECT has_row FROM slicerelay.has_earlier_row(?::oid, ?::pg_snapshot) WHERE has_row IS NOT NULL
