-- The rows after the migration have both keys.
INSERT INTO candidate SELECT previous_key, key FROM next_row WHERE previous_key NOTNULL AND previous_key NOT IN moved_previous_key;
