offices: [-1, 0, 1, 2, 3, 4]
transactions:
  - name: merge bookings
    weight: 4
    sql: |
      MERGE INTO shipment
      USING (SELECT DISTINCT pick_integer(-1, 4) AS terminal_id, pick_integer(1, 20) AS number FROM generate_series(1, 2)) booking
      ON (shipment.terminal_id, shipment.number) = (booking.terminal_id, booking.number)
      WHEN MATCHED AND state = 'void' THEN DELETE
      WHEN MATCHED THEN UPDATE SET state = (ARRAY['open', 'draft', 'void', NULL])[pick_integer(1, 4)], tariff_id = pick_integer(1, 20)
      WHEN NOT MATCHED THEN INSERT
      VALUES (booking.terminal_id, booking.number, pick_integer(-1, 4), pick_integer(1, 20), DATE '2006-01-01' + pick_integer(0, 30), 'open')
  - name: insert and purge scans
    weight: 4
    sql: |
      CALL insert_scans(4);
      DELETE FROM scan WHERE id IN (SELECT id FROM scan ORDER BY id DESC OFFSET 250)
  - name: move a shipment between terminals and partitions
    weight: 3
    sql: |
      DO $$ BEGIN
          FOR attempt IN 1..5 LOOP
              BEGIN
                  UPDATE shipment SET terminal_id = pick_integer(-1, 4), number = pick_integer(1, 20)
                  WHERE (terminal_id, number) = (SELECT terminal_id, number FROM shipment ORDER BY random() LIMIT 1);
                  EXIT;
              EXCEPTION WHEN unique_violation THEN CONTINUE;
              END;
          END LOOP;
      END $$
  - name: move scans between partitions
    weight: 2
    sql: UPDATE scan SET year = pick_integer(2004, 2007) WHERE id IN (SELECT id FROM scan ORDER BY random() LIMIT 3)
  - name: move scans between partitions with MERGE
    weight: 2
    sql: |
      MERGE INTO scan USING (SELECT id FROM scan ORDER BY random() LIMIT 3) correction ON scan.id = correction.id
      WHEN MATCHED AND weight > 90 THEN DELETE
      WHEN MATCHED THEN UPDATE SET year = pick_integer(2004, 2007), weight = pick_integer(1, 100)
  - name: write directly to partitions
    weight: 2
    sql: |
      UPDATE archive.scan_2005 SET weight = pick_integer(1, 100) WHERE random() < 0.05;
      UPDATE scan_2007 SET id = nextval('scan_id_seq') WHERE random() < 0.05;
      DELETE FROM scan_2007_1 WHERE random() < 0.02
  - name: rotate a dock queue
    weight: 2
    sql: UPDATE dock_queue SET position = (position + 1) % 5 WHERE terminal_id = (SELECT pick_integer(-1, 4))
  - name: swap two trailers through a duplicate primary key
    weight: 2
    sql: |
      DO $$ DECLARE first_entry record; second_entry record; BEGIN
          SELECT * INTO first_entry FROM dock_queue ORDER BY random() LIMIT 1 FOR UPDATE;
          SELECT * INTO second_entry FROM dock_queue ORDER BY random() LIMIT 1 FOR UPDATE;
          UPDATE dock_queue SET terminal_id = second_entry.terminal_id, position = second_entry.position WHERE trailer = first_entry.trailer;
          UPDATE dock_queue SET terminal_id = first_entry.terminal_id, position = first_entry.position WHERE trailer = second_entry.trailer;
      END $$
  - name: change the representation of equal keys
    weight: 2
    sql: |
      UPDATE tariff SET id = round(id, pick_integer(0, 4)), margin = random() WHERE id = (SELECT pick_integer(1, 20));
      UPDATE tariff_band SET price = random() * 1e10 WHERE tariff_id = (SELECT pick_integer(1, 20))
  - name: reload exchange rates with regional session settings
    sql: |
      SET LOCAL TimeZone = 'Asia/Kathmandu';
      SET LOCAL extra_float_digits = -5;
      TRUNCATE exchange_rate;
      INSERT INTO exchange_rate (currency, valid_from, rate)
      SELECT currency, DATE '2006-01-01' + pick_integer(0, 3), random()::numeric FROM unnest('{DEM, FF, USD}'::text[]) currency;
      UPDATE tariff_band SET max_weight = 0.01 + random() / 3
      WHERE max_weight BETWEEN 0.01 AND 1 AND tariff_id = (SELECT pick_integer(1, 20))
  - name: roll back a TRUNCATE
    sql: |
      UPDATE sailing SET vessel = md5(random()::text) WHERE departs = (SELECT DATE '2006-01-01' + pick_integer(0, 30));
      SAVEPOINT before_truncate;
      TRUNCATE tariff_band;
      ROLLBACK TO before_truncate
  - name: delete and reinsert scans in one statement
    sql: |
      WITH deleted AS (DELETE FROM scan WHERE random() < 0.02 RETURNING *)
      INSERT INTO scan (id, year, terminal_id, number, location, weight)
      SELECT id, year, terminal_id, number, 'gate_2', weight FROM deleted
  - name: bulk correction with triggers disabled
    sql: |
      SET LOCAL session_replication_role = replica;
      UPDATE scan SET weight = pick_integer(1, 100) WHERE random() < 0.02;
      SET LOCAL session_replication_role = origin
  - name: update dates under another DateStyle
    sql: |
      DO $$ BEGIN
          SET LOCAL DateStyle = 'German, DMY';
          UPDATE shipment SET sails_on = DATE '2006-01-01' + pick_integer(0, 30) WHERE random() < 0.02;
          SET LOCAL DateStyle = 'ISO, MDY';
      END $$
steps:
  - name: detach, modify and attach a partition in one transaction
    sql: |
      LOCK shipment, scan;
      ALTER TABLE scan DETACH PARTITION scan_2007;
      UPDATE scan_2007 SET weight = pick_integer(1, 100);
      ALTER TABLE scan ATTACH PARTITION scan_2007 FOR VALUES FROM (2007) TO (2008)
  - name: purge rows through a partition that is created and dropped in one transaction
    sql: |
      LOCK shipment, scan;
      CREATE TABLE scan_purge PARTITION OF scan FOR VALUES FROM (1999) TO (2000);
      UPDATE scan SET year = 1999 WHERE id % 4 = 0;
      DROP TABLE scan_purge
  - name: retype a column and restore its type in one transaction
    sql: |
      ALTER TABLE tariff_band ALTER price TYPE bigint;
      UPDATE tariff_band SET price = price / 2 WHERE max_weight = 0;
      ALTER TABLE tariff_band ALTER price TYPE numeric(15, 4)
  - name: detach a partition
    sql: ALTER TABLE scan DETACH PARTITION archive.scan_2005
  - name: attach a loaded partition and write to it
    sql: |
      LOCK shipment, scan;
      CREATE TABLE scan_2008 (LIKE scan INCLUDING DEFAULTS);
      INSERT INTO scan_2008 (year, terminal_id, number, weight) SELECT 2008, terminal_id, number, 20 FROM shipment LIMIT 30;
      ALTER TABLE scan ATTACH PARTITION scan_2008 FOR VALUES FROM (2008) TO (2009);
      UPDATE scan_2008 SET location = 'gate_8' WHERE id % 2 = 0
  - name: reattach the modified partition
    sql: |
      LOCK shipment, scan;
      DELETE FROM scan_default WHERE year = 2005;
      ALTER TABLE scan ATTACH PARTITION archive.scan_2005 FOR VALUES FROM (2005) TO (2006)
  - name: truncate one partition
    sql: TRUNCATE scan_2006
  - name: select by scan
    rules: rules-by-scan.yaml
  - name: add and retype columns of a partitioned table
    sql: ALTER TABLE scan ADD COLUMN scanned_at timestamptz DEFAULT now(), ALTER weight TYPE numeric(7, 2) USING weight * 0.9
  - name: rewrite values without changing the type
    sql: ALTER TABLE sailing ALTER vessel TYPE text USING reverse(vessel)
  - name: drop the only foreign key that reaches a table
    sql: ALTER TABLE shipment DROP CONSTRAINT shipment_sailing
  - name: drop a partition
    sql: DROP TABLE scan_2008
  - name: restore the foreign key
    sql: ALTER TABLE shipment ADD CONSTRAINT shipment_sailing FOREIGN KEY (sails_on) REFERENCES sailing
  - name: replace a table with a copy
    sql: |
      LOCK exchange_rate;
      CREATE TABLE exchange_rate_new (LIKE exchange_rate INCLUDING ALL);
      INSERT INTO exchange_rate_new SELECT currency, valid_from, rate * 2 FROM exchange_rate;
      DROP TABLE exchange_rate;
      ALTER TABLE exchange_rate_new RENAME TO exchange_rate
    rules: rules.yaml
  - name: swap a table with its copy
    sql: |
      ALTER TABLE exchange_rate RENAME TO exchange_rate_old;
      CREATE TABLE exchange_rate (LIKE exchange_rate_old INCLUDING ALL);
      INSERT INTO exchange_rate SELECT currency, valid_from, rate / 2 FROM exchange_rate_old
  - name: drop the swapped table
    sql: DROP TABLE exchange_rate_old
  - name: rename a primary key column
    sql: ALTER TABLE terminal RENAME id TO terminal_number
  - name: truncate with CASCADE and reload
    sql: |
      LOCK shipment, scan;
      CREATE TEMPORARY TABLE saved_shipment ON COMMIT DROP AS SELECT * FROM shipment WHERE random() < 0.8;
      TRUNCATE shipment RESTART IDENTITY CASCADE;
      INSERT INTO shipment SELECT * FROM saved_shipment;
      CALL insert_scans(60)
  - name: restore the columns
    sql: |
      ALTER TABLE scan DROP COLUMN scanned_at, ALTER weight TYPE integer;
      ALTER TABLE terminal RENAME terminal_number TO id
repeat_steps: true
