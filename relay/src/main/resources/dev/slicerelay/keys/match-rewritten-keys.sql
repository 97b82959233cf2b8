-- The key keeps its columns. A row is renumbered if only its two keys ever had its content at the rewrite. It keeps its key if the rewrite
-- has changed no version with that key, no other key had one of those contents, and no record deletes or inserts it.
CREATE TABLE rewritten_content AS
SELECT content, count(*) AS id_count, max(iif(total = 1, id, NULL)) AS old_id, max(iif(total = -1, id, NULL)) AS new_id
FROM version WHERE content NOT IN ambiguous_content GROUP BY content;
CREATE TABLE rewritten_key AS
SELECT old_id, new_id FROM rewritten_content WHERE id_count = 2 AND old_id NOTNULL AND new_id NOTNULL
UNION ALL
SELECT id, id FROM version LEFT JOIN rewritten_content USING (content)
GROUP BY id HAVING min(total = 0 AND id_count IS 1 AND NOT is_boundary);
INSERT INTO candidate
SELECT previous_key, new_id FROM previous_row JOIN rewritten_key ON old_id = coalesce(key, hex(previous_key))
WHERE previous_key NOT IN moved_previous_key AND new_id NOT IN moved_key;
