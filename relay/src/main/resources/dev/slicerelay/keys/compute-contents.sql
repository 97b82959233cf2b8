-- The content of each unpaired row at the moment of the migration: the earlier rows with the records that have the previous key, and
-- the later rows without the other records.
CREATE TABLE previous_content AS
SELECT previous_key, content, sum(count) AS total
FROM (SELECT previous_key, content, 1 AS count FROM previous_row
  UNION ALL SELECT previous_key, content, count FROM content_write WHERE previous_key NOTNULL)
WHERE previous_key NOT IN (SELECT previous_key FROM pair) GROUP BY 1, 2 HAVING total <> 0;
CREATE TABLE next_content AS
SELECT key, content, sum(count) AS total
FROM (SELECT key, content, 1 AS count FROM next_row
  UNION ALL SELECT key, content, -count FROM content_write WHERE previous_key ISNULL)
WHERE key NOT IN (SELECT key FROM pair) GROUP BY 1, 2 HAVING total <> 0;
INSERT OR IGNORE INTO moved_content
SELECT content FROM previous_content WHERE total <> 1 UNION ALL SELECT content FROM next_content WHERE total <> 1;
DELETE FROM previous_content WHERE content IN moved_content;
DELETE FROM next_content WHERE content IN moved_content;
