SELECT slicerelay.format_access_target(oid) FROM pg_class WHERE oid = ?::oid
