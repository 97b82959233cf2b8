-- The key has moved to other columns. If a record or a later row has a content under another previous key than the earlier rows and
-- the records have given it, a rewrite has renumbered that key. It then proves nothing, and neither does the content of a written row.
CREATE TABLE renumbering AS
SELECT content FROM (
  SELECT content, max(is_produced) AS is_produced
  FROM (SELECT previous_key, content, true AS is_produced FROM previous_row
    UNION ALL SELECT previous_key, content, false FROM next_row
    UNION ALL SELECT previous_key, content, count > 0 AND NOT is_unchanged FROM written_version)
  WHERE previous_key NOTNULL AND content NOT IN ambiguous_content GROUP BY content, previous_key)
GROUP BY content HAVING max(is_produced) AND NOT min(is_produced) LIMIT 1;
INSERT OR IGNORE INTO moved_previous_key SELECT previous_key FROM renumbering, previous_row;
INSERT OR IGNORE INTO moved_content SELECT w.content FROM renumbering, content_write w;
