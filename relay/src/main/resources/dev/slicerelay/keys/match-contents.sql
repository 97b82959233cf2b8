-- No statement but a write changes a row's content, so a content that one row has on each side is the same row.
INSERT INTO candidate
SELECT previous_key, key
FROM (SELECT previous_key, content FROM previous_content GROUP BY content HAVING count(*) = 1)
JOIN (SELECT key, content FROM next_content GROUP BY content HAVING count(*) = 1) USING (content);
