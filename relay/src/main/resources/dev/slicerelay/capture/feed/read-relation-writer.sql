-- The transaction that last changed a relation's catalog row, in the form of read-full-vacuums.sql.
SELECT xmin || '/' || pg_postmaster_start_time() FROM pg_class WHERE oid = ?::oid
