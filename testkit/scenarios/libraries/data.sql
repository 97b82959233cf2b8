INSERT INTO library SELECT generate_series(1, 6);
INSERT INTO publisher SELECT n, 'Publisher ' || n FROM generate_series(1, 40) n;
INSERT INTO title SELECT n, pick_id(40), 'Title ' || n FROM generate_series(1, 200) n;
INSERT INTO member SELECT n, pick_id(6), CASE WHEN n % 3 = 0 THEN pick_id(60) END, pick_id(100) FROM generate_series(1, 60) n;
INSERT INTO loan (member_id, title_id) SELECT pick_id(60), pick_id(200) FROM generate_series(1, 200);
INSERT INTO topic SELECT n, nullif(n / 2, 0) FROM generate_series(1, 60) n;
INSERT INTO review (title_id, author_id, topic_id, rating)
SELECT pick_id(200), pick_id(60), pick_id(60), pick_id(5) FROM generate_series(1, 120);
