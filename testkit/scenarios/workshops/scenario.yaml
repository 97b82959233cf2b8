# Moves that are undone and repeated, under every kind of rule, while rules, columns, enums, foreign keys and partitions change.
offices: [1, 2, 3, 4, 5, 6]

transactions:
  - name: move a subscription
    sql: UPDATE subscription SET list_id = pick_id(6) WHERE id = (SELECT pick_id(12))
  - name: undo or repeat a move
    weight: 2
    sql: UPDATE subscription SET list_id = 7 - list_id WHERE id <= 6 AND random() < 0.5
  - name: revise a price list
    weight: 2
    sql: |
      WITH list AS (UPDATE price_list SET revision = revision + 1 WHERE id = (SELECT pick_id(6)) RETURNING id)
      UPDATE price SET amount = pick_id(1000) FROM list WHERE list_id = list.id AND random() < 0.2
  - name: replace prices
    weight: 2
    sql: |
      DELETE FROM price WHERE random() < 0.005;
      INSERT INTO price SELECT pick_id(6), pick_id(200), pick_id(1000) FROM generate_series(1, 4) ON CONFLICT DO NOTHING
  - name: reassign a customer
    weight: 6
    sql: UPDATE customer SET workshop_id = pick_id(7), referrer_id = CASE WHEN random() < 0.3 THEN pick_id(120) END WHERE id = (SELECT pick_id(120))
  - name: edit a customer
    weight: 6
    sql: UPDATE customer SET badge = pick_id(400), score = pick_id(20), biography = repeat(md5(random()::text), pick_id(63)) WHERE id = (SELECT pick_id(120))
  - name: write a job
    weight: 8
    sql: SELECT write_job(pick_id(220)), write_events(2)
  - name: delete a job
    weight: 2
    sql: DELETE FROM job WHERE id = (SELECT pick_id(220))
  - name: move an event to another partition
    weight: 3
    sql: UPDATE job_event SET year = pick_id(2), minutes = pick_id(1000) WHERE (id, year) = (SELECT pick_id(150), pick_id(3))
  - name: add, repeat and remove parts of jobs
    weight: 5
    sql: |
      DELETE FROM job_part WHERE random() < 0.02;
      INSERT INTO job_part SELECT pick_id(220), 'P' || pick_id(220), pick_id(2) FROM generate_series(1, 3);
      INSERT INTO job_part SELECT * FROM job_part ORDER BY random() LIMIT 1
  - name: edit a part
    weight: 3
    sql: UPDATE part SET supplier_id = pick_id(40), cost = 'excluded-' || pick_id(1000) WHERE id = (SELECT pick_id(200))
  - name: write a remark
    weight: 5
    sql: SELECT write_remark(pick_id(200))

repeat_steps: true
steps:
  - name: add columns
    sql: ALTER TABLE customer ADD tier integer DEFAULT 3; ALTER TABLE price ADD currency text DEFAULT 'EUR'
  - name: select by part
    rules: rules-by-part.yaml
  - name: add a foreign key
    sql: ALTER TABLE part ADD CONSTRAINT part_supplier FOREIGN KEY (supplier_id) REFERENCES supplier
  - name: attach a loaded partition
    sql: |
      LOCK job, job_event;
      CREATE TABLE job_event_3 (LIKE job_event);
      INSERT INTO job_event_3 SELECT id, 3, id, 1 FROM job WHERE id % 3 = 0;
      ALTER TABLE job_event ATTACH PARTITION job_event_3 FOR VALUES IN (3)
  - name: add an enum label
    sql: DO $$ BEGIN EXECUTE format('ALTER TYPE job_state ADD VALUE %L AFTER ''booked''', 'state_' || txid_current()); END $$
  - name: cluster a table between writes
    sql: |
      LOCK price;
      UPDATE price SET amount = amount + 1 WHERE part_id % 9 = 0;
      CLUSTER price USING price_pkey;
      UPDATE price SET amount = amount + 1 WHERE part_id % 6 = 0
  - name: widen and rename columns
    sql: ALTER TABLE job_event ALTER minutes TYPE bigint USING minutes + 1; ALTER TABLE customer RENAME tier TO grade
  - name: add a column to the table without a key
    sql: ALTER TABLE job_part ADD unit text DEFAULT 'piece'
  - name: exclude a column
    rules: rules-without-biography.yaml
  - name: truncate and refill a partition
    sql: LOCK job, job_event; TRUNCATE job_event_1; SELECT write_events(100)
  - name: rename an enum label
    sql: ALTER TYPE job_state RENAME VALUE 'finished' TO 'closed'
  - name: drop the foreign key
    sql: ALTER TABLE part DROP CONSTRAINT part_supplier
  - name: detach and drop the partition
    sql: LOCK job, job_event; ALTER TABLE job_event DETACH PARTITION job_event_3; DROP TABLE job_event_3
  - name: truncate the table without a key
    sql: TRUNCATE job_part; INSERT INTO job_part SELECT pick_id(220), 'P' || pick_id(220), 1 FROM generate_series(1, 200)
  - name: restore the rules
    rules: rules.yaml
  - name: restore the schema
    sql: |
      ALTER TABLE customer DROP grade;
      ALTER TABLE price DROP currency;
      ALTER TABLE job_event ALTER minutes TYPE integer;
      ALTER TABLE job_part DROP unit;
      ALTER TYPE job_state RENAME VALUE 'closed' TO 'finished'
