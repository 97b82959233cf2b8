SELECT oid::regclass::text FROM pg_class WHERE oid = ?::oid
