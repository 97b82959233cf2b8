-- The columns of these tables that the migration to format 7 reads. Formats 3 and 4 lack the tables.
CREATE TABLE IF NOT EXISTS slicerelay.office_table (key_form text, tracked_horizon bigint);
CREATE TABLE IF NOT EXISTS slicerelay.office_row (id text PRIMARY KEY, deleted_horizon bigint);
ALTER TABLE slicerelay.office_row ADD COLUMN IF NOT EXISTS omitted_horizon bigint, ADD COLUMN IF NOT EXISTS insertion_id uuid;
