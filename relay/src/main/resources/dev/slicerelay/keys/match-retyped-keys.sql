-- A rewrite and unrecorded changes have replaced versions, and no row is known to be renumbered. Among rows with equal content, the one whose key has kept its value is the same row.
INSERT INTO candidate
SELECT p.previous_key, p.key FROM previous_row p JOIN next_row n USING (key, content)
WHERE p.previous_key NOT IN moved_previous_key AND p.key NOT IN moved_key;
