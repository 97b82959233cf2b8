SELECT format('SET TRANSACTION SNAPSHOT %L;', pg_export_snapshot())
