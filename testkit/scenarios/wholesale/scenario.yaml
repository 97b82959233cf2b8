offices: [1, 2, 3, 4, 5, 6]

transactions:
  - name: replace a sale
    weight: 10
    sql: |
      DELETE FROM sale WHERE id = (SELECT pick_sale()) AND (SELECT count(*) FROM sale) > 100;
      INSERT INTO sale (customer_id, payer_id) SELECT pick_customer(), CASE WHEN random() < 0.3 THEN pick_customer() END;
      INSERT INTO sale_line SELECT currval('next_id'), n, pick_code(), n FROM generate_series(1, pick_number(3)) n;
  - name: amend a sale under other session settings
    weight: 6
    sql: |
      SET LOCAL TimeZone = 'Asia/Kathmandu';
      SET LOCAL extra_float_digits = -5;
      UPDATE sale SET total = random() * 1000, placed_at = clock_timestamp() WHERE id = (SELECT pick_sale());
      UPDATE product SET weight = random() WHERE id = (SELECT pick_product());
  - name: move lines between partitions
    weight: 2
    sql: UPDATE sale_line SET line_number = -line_number WHERE sale_id = (SELECT pick_sale()) AND line_number < 10
  - name: reassign a customer
    weight: 6
    sql: UPDATE customer SET branch_id = pick_branch() WHERE id = (SELECT pick_customer())
  - name: close or reopen a customer
    weight: 3
    sql: UPDATE customer SET closed = random() < 0.2, tags = ARRAY['a "b"', NULL] WHERE id = (SELECT pick_customer())
  - name: change an owner
    weight: 4
    sql: UPDATE customer SET owner_id = CASE WHEN random() < 0.2 THEN pick_customer() END WHERE id = (SELECT pick_customer())
  - name: make two customers own each other
    sql: |
      WITH pair AS (SELECT pick_customer() AS a, pick_customer() AS b)
      UPDATE customer SET owner_id = CASE id WHEN a THEN b ELSE a END FROM pair WHERE id IN (a, b)
  - name: replace a customer
    weight: 2
    sql: |
      WITH deleted AS (DELETE FROM customer WHERE id = (SELECT pick_customer()) RETURNING id)
      INSERT INTO customer (id, branch_id, name)
      SELECT CASE WHEN random() < 0.5 THEN id ELSE gen_random_uuid() END, pick_branch(), E'Zoë\n' || random() FROM deleted
  - name: change keys
    weight: 2
    sql: |
      UPDATE customer SET id = gen_random_uuid() WHERE id = (SELECT pick_customer());
      UPDATE product SET id = nextval('next_id') WHERE id = (SELECT pick_product());
  - name: reassign a list
    weight: 5
    sql: |
      DELETE FROM branch_list WHERE list_id = (SELECT pick_number(10));
      INSERT INTO branch_list SELECT id, (SELECT pick_number(10)) FROM branch WHERE random() < 0.25 ON CONFLICT DO NOTHING;
  - name: change prices
    weight: 8
    sql: |
      DELETE FROM price WHERE random() < 0.012;
      INSERT INTO price (list_id, product_id, amount)
      SELECT pick_number(10), id, random() * 200 FROM product ORDER BY random() LIMIT 3
      ON CONFLICT ON CONSTRAINT price_pkey DO UPDATE SET amount = excluded.amount;
  - name: reprice a list and roll back a savepoint
    weight: 2
    sql: |
      UPDATE price SET amount = random() * 200 WHERE list_id = (SELECT pick_number(10));
      SAVEPOINT attempt;
      DELETE FROM sale WHERE id = (SELECT pick_sale());
      ROLLBACK TO attempt;
  - name: swap referenced unique codes
    weight: 3
    sql: |
      DO $$
      DECLARE
          ids bigint[];
          codes text[];
      BEGIN
          SELECT array_agg(id), array_agg(code) INTO ids, codes
          FROM (SELECT id, code FROM product ORDER BY random() LIMIT 2 FOR UPDATE) pair;
          UPDATE product SET code = 'swap ' || id WHERE id = ids[1];
          UPDATE product SET code = codes[1] WHERE id = ids[2];
          UPDATE product SET code = codes[2] WHERE id = ids[1];
      END $$
  - name: reclassify
    weight: 3
    sql: |
      UPDATE product SET kind_id = nullif(pick_number(41), 41) WHERE id = (SELECT pick_product());
      UPDATE kind SET parent_id = CASE WHEN random() < 0.7 THEN pick_number(40) END WHERE id = (SELECT pick_number(40));
  - name: change staff
    weight: 2
    sql: |
      UPDATE employee SET branch_id = pick_branch(), mentor_id = CASE WHEN random() < 0.4 THEN pick_number(20) END
      WHERE id = (SELECT pick_number(20));
      UPDATE branch SET manager_id = pick_number(20) WHERE id = (SELECT pick_branch());
  - name: update exchange rates
    sql: UPDATE currency SET rate = random() * 10

# The steps end on the original schema and rules, so they can repeat.
repeat_steps: true
steps:
  - name: drop a referenced table
    sql: |
      ALTER TABLE product DROP COLUMN brand_id;
      DROP TABLE brand;
  - name: add a column, a table and a foreign key
    sql: |
      CREATE TABLE brand (id integer PRIMARY KEY, name text);
      INSERT INTO brand VALUES (1, 'House'), (2, 'Import'), (3, 'Unused');
      ALTER TABLE product ADD COLUMN brand_id integer NOT NULL DEFAULT 1 REFERENCES brand;
      UPDATE product SET brand_id = 2 WHERE random() < 0.02;
  - name: rename a rule's column and change the rules
    sql: ALTER TABLE customer RENAME COLUMN closed TO archived
    rules: rules-by-payer.yaml
  - name: truncate, rewrite and write with triggers disabled
    sql: |
      TRUNCATE price;
      INSERT INTO price SELECT pick_number(10), id, random() * 200 FROM product;
      ALTER TABLE kind ALTER COLUMN name TYPE text USING md5(name);
      ALTER TABLE price_list DISABLE TRIGGER USER;
      UPDATE price_list SET name = md5(name);
      ALTER TABLE price_list ENABLE TRIGGER USER;
  - name: restore the rules
    sql: ALTER TABLE customer RENAME COLUMN archived TO closed
    rules: rules.yaml
  - name: attach a filled partition
    sql: |
      CREATE TABLE sale_line_extra (LIKE sale_line);
      INSERT INTO sale_line_extra SELECT id, 10, pick_code(), 1 FROM sale LIMIT 30 FOR SHARE;
      ALTER TABLE sale_line ATTACH PARTITION sale_line_extra FOR VALUES FROM (10) TO (20);
  - name: drop the partition
    sql: |
      ALTER TABLE sale_line DETACH PARTITION sale_line_extra;
      DROP TABLE sale_line_extra;
