CREATE TABLE {table} (change_id INTEGER PRIMARY KEY, table_name TEXT NOT NULL, row_key TEXT, operation TEXT NOT NULL)
