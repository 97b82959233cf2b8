INSERT INTO stores VALUES ('North'), ('south'), ('EAST');
INSERT INTO users SELECT 'user' || n || '@example.com', 'User ' || n, md5(n::text) FROM generate_series(1, 20) n;
INSERT INTO cards SELECT n, md5(n::text) FROM generate_series(1, 3) n;
INSERT INTO categories SELECT n, pick_id(15) FROM generate_series(1, 10) n;
INSERT INTO products SELECT n, 'S' || n, pick_id(15) FROM generate_series(1, 30) n;
INSERT INTO line_items SELECT pick_id(40), 'S' || pick_id(40), 1 FROM generate_series(1, 80);
SELECT write_order(), write_note(n) FROM generate_series(1, 40) n;
