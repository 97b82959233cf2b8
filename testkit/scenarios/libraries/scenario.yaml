offices: [1, 2, 3, 4, 5, 6]
transactions:
  - name: move a member
    weight: 2
    sql: UPDATE member SET library_id = pick_id(6), fee = pick_id(100) WHERE id = (SELECT pick_id(60))
  - name: change a guardian
    sql: UPDATE member SET guardian_id = CASE WHEN random() < 0.4 THEN pick_id(60) END WHERE id = (SELECT pick_id(60))
  - name: replace a loan
    weight: 3
    sql: |
      WITH returned AS (DELETE FROM loan WHERE id = (SELECT id FROM loan ORDER BY random() LIMIT 1) RETURNING id)
      INSERT INTO loan (member_id, title_id) SELECT pick_id(60), pick_id(200) FROM returned
  - name: replace a review
    weight: 2
    sql: |
      WITH removed AS (DELETE FROM review WHERE id = (SELECT id FROM review ORDER BY random() LIMIT 1) RETURNING id)
      INSERT INTO review (title_id, author_id, topic_id, rating) SELECT pick_id(200), pick_id(60), pick_id(60), pick_id(5) FROM removed
  - name: rate and rename a title
    weight: 2
    sql: |
      WITH rated AS (
          UPDATE review SET rating = pick_id(5) WHERE id = (SELECT id FROM review ORDER BY random() LIMIT 1) RETURNING title_id)
      UPDATE title SET name = md5(random()::text), publisher_id = pick_id(40) WHERE id = (TABLE rated)
  - name: move a topic and rename a publisher
    sql: |
      UPDATE topic SET parent_id = pick_id(60) WHERE id = (SELECT pick_id(60));
      UPDATE publisher SET name = md5(random()::text) WHERE id = (SELECT pick_id(40))
steps:
  - name: add rules that reach two new tables
    rules: rules-with-reviews.yaml
  - name: add a recursive foreign key
    sql: ALTER TABLE member ADD CONSTRAINT guardian_key FOREIGN KEY (guardian_id) REFERENCES member
  - name: add a column with a foreign key
    sql: ALTER TABLE member ADD favorite_id integer REFERENCES title; UPDATE member SET favorite_id = pick_id(200)
  - name: change the selectors and a predicate
    rules: rules-by-fee.yaml
  - name: drop the only foreign key that reaches a table
    sql: ALTER TABLE title DROP CONSTRAINT publisher_key
  - name: add a column
    sql: ALTER TABLE loan ADD renewal_count integer DEFAULT 0
  - name: restore the foreign key
    sql: ALTER TABLE title ADD CONSTRAINT publisher_key FOREIGN KEY (publisher_id) REFERENCES publisher
  - name: rewrite the returning table
    sql: ALTER TABLE publisher ALTER name TYPE text USING upper(name)
  - name: drop a foreign key and remove two tables
    sql: ALTER TABLE member DROP CONSTRAINT guardian_key
    rules: rules.yaml
  - name: drop a column with a foreign key
    sql: ALTER TABLE member DROP favorite_id; ALTER TABLE loan DROP renewal_count
repeat_steps: true
