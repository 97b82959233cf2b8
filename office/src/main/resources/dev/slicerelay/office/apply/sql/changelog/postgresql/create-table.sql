-- The application deletes every row soon after its insert.
CREATE TABLE {table} (change_id bigint PRIMARY KEY, table_name text NOT NULL, row_key text, operation text NOT NULL)
WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000)
