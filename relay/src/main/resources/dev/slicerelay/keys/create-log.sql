-- A sequence is twice the last horizon of a batch for its migration, and one more for its updates of keys. The span is the number of
-- horizons in the batch. A NULL previous_key says that the row with the key has left it, so that any later row with it is another.
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
PRAGMA journal_size_limit = 16777216;
CREATE TABLE IF NOT EXISTS key_change (
  id INTEGER PRIMARY KEY, table_id INTEGER, key BLOB, sequence INTEGER, span INTEGER, previous_key BLOB, created_micros INTEGER);
CREATE INDEX IF NOT EXISTS key_change_key ON key_change (table_id, key, sequence);
CREATE TABLE IF NOT EXISTS key_migration (
  table_id INTEGER, sequence INTEGER, span INTEGER, previous_format BLOB, format BLOB, outcome TEXT, created_micros INTEGER);
CREATE TABLE IF NOT EXISTS last_update (table_id INTEGER PRIMARY KEY, sequence INTEGER);
