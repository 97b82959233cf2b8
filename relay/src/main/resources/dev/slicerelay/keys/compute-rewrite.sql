-- Each version of a row that a record or the earlier rows produce, a record or the later rows consume. Whichever records precede the
-- rewrite, the sum is therefore +1 for a version that it has replaced, and -1 for the one that it has produced. A version without a
-- key in the new format has a text as its id.
CREATE TABLE version AS
SELECT coalesce(key, hex(previous_key)) AS id, content, sum(count) AS total, max(is_update = 0) AS is_boundary
FROM (SELECT previous_key, key, content, 1 AS count, 1 AS is_update FROM previous_row
  UNION ALL SELECT previous_key, key, content, -1, 1 FROM next_row
  UNION ALL SELECT previous_key, key, content, count, is_update FROM written_version)
GROUP BY 2, 1;
CREATE INDEX version_content ON version (content);
CREATE VIEW renumbered_content AS SELECT content FROM version GROUP BY content HAVING max(total > 0 AND typeof(id) = 'blob') AND min(total) < 0;
-- A wrong reading of a record leaves a sum too, but none with the opposite sign under another key.
CREATE VIEW replaced_version AS
SELECT id FROM version WHERE total > 0 AND typeof(id) = 'blob' AND (content NOT IN ambiguous_content OR content IN renumbered_content);
