-- Accepts each candidate whose rows exist, are still unpaired, and occur in no other such candidate.
INSERT INTO pair
SELECT previous_key, key FROM (
  SELECT previous_key, key, count(*) OVER (PARTITION BY previous_key) AS key_count, count(*) OVER (PARTITION BY key) AS previous_count
  FROM candidate
  WHERE previous_key IN (SELECT previous_key FROM previous_row) AND key IN (SELECT key FROM next_row)
    AND previous_key NOT IN (SELECT previous_key FROM pair) AND key NOT IN (SELECT key FROM pair))
WHERE key_count = 1 AND previous_count = 1 ORDER BY previous_key;
DELETE FROM candidate;
