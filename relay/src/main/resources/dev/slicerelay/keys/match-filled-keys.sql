-- The rows before the migration, or their records, have both keys. A record that changes neither has the sum 0.
INSERT INTO candidate
SELECT previous_key, key FROM (
  SELECT previous_key, key, sum(count) AS total, rank() OVER (PARTITION BY previous_key ORDER BY sum(count) DESC) AS position
  FROM (SELECT previous_key, key, 1 AS count FROM previous_row WHERE key NOTNULL UNION ALL SELECT * FROM key_write)
  GROUP BY previous_key, key)
WHERE position = 1 AND total >= 0 AND previous_key NOT IN moved_previous_key AND key NOT IN moved_key;
