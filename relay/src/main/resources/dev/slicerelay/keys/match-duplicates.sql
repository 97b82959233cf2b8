INSERT INTO candidate
SELECT previous_key, key
FROM (SELECT previous_key, content, row_number() OVER (PARTITION BY content ORDER BY previous_key) AS number FROM previous_content)
JOIN (SELECT key, content, row_number() OVER (PARTITION BY content ORDER BY key) AS number FROM next_content) USING (content, number);
