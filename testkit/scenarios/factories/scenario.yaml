offices:
  - abcdef00-0000-0000-0000-000000000001
  - abcdef00-0000-0000-0000-000000000002
  - abcdef00-0000-0000-0000-000000000003
  - abcdef00-0000-0000-0000-000000000004
transactions:
  - name: insert and purge inspections
    weight: 3
    sql: |
      CALL insert_inspections(2);
      DELETE FROM inspection WHERE id IN (SELECT id FROM inspection ORDER BY id DESC OFFSET 70)
  - name: move an inspection with legacy session settings
    weight: 2
    sql: |
      SET LOCAL IntervalStyle = sql_standard;
      SET LOCAL bytea_output = escape;
      SET LOCAL extra_float_digits = 0;
      SET LOCAL TimeZone = 'Europe/Amsterdam';
      UPDATE inspection SET work_order_id = (SELECT id FROM work_order ORDER BY random() LIMIT 1)
      WHERE id = (SELECT id FROM inspection ORDER BY random() LIMIT 1)
  - name: open or reopen a work order
    weight: 3
    sql: |
      INSERT INTO work_order (id, factory_id, part_id, inspection_count) VALUES (pick_integer(40), pick_factory(), pick_part(), pick_integer(2))
      ON CONFLICT (id) DO UPDATE SET part_id = excluded.part_id, closed_at = NULL, inspection_count = excluded.inspection_count
  - name: close or delete a work order
    weight: 2
    sql: DELETE FROM work_order WHERE id = (SELECT pick_integer(40))
  - name: swap two work order numbers
    sql: |
      DO $$ DECLARE first_id integer := pick_integer(40); second_id integer := pick_integer(40); BEGIN
          UPDATE work_order SET id = -first_id WHERE id = first_id;
          UPDATE work_order SET id = first_id, inspection_count = 2 WHERE id = second_id;
          UPDATE work_order SET id = second_id WHERE id = -first_id;
      END $$
  - name: add a component or a cycle
    weight: 3
    sql: |
      WITH pair AS (SELECT pick_part() AS first_id, pick_part() AS second_id)
      INSERT INTO component
      SELECT first_id, second_id, pick_integer(30) FROM pair WHERE first_id <> second_id
      UNION ALL SELECT second_id, first_id, 10 FROM pair WHERE first_id <> second_id AND random() < 0.4
      ON CONFLICT DO NOTHING;
      DELETE FROM component WHERE (assembly_id, part_id) IN (SELECT assembly_id, part_id FROM component ORDER BY random() OFFSET 65)
  - name: supersede a part
    weight: 2
    sql: |
      UPDATE part SET replaced_by = pick_value(pick_part()::text, id::text, NULL)::uuid,
          state = (SELECT state FROM unnest(enum_range(NULL::lifecycle)) state ORDER BY random() LIMIT 1)
      WHERE id = (SELECT pick_part())
  - name: change a part id
    sql: UPDATE part SET id = gen_random_uuid() WHERE id = (SELECT pick_part())
  - name: delete a part and reuse its id
    sql: |
      WITH deleted AS (DELETE FROM part WHERE id = (SELECT pick_part()) RETURNING id, drawing)
      INSERT INTO part (id, drawing, size) SELECT id, drawing, pick_value('(,)', '(1.0,"")', NULL)::dimensions FROM deleted
  - name: reorganize
    weight: 2
    sql: |
      UPDATE employee SET factory_id = pick_factory(), mentor = pick_integer(24), salary = pick_integer(999)::money WHERE id = (SELECT pick_integer(24));
      UPDATE factory SET manager = pick_integer(24) WHERE id = (SELECT pick_factory())
  - name: calibrate under an equal key with another representation
    weight: 2
    sql: |
      INSERT INTO calibration
      VALUES (pick_value('', '\x00', '\x0009')::bytea, pick_value('1 day', '24 hours', '1 month', '30 days')::interval,
              pick_value('{}', '{1,NULL}')::integer[], pick_factory(), pick_integer(100))
      ON CONFLICT (serial, period, channels) DO UPDATE SET period = excluded.period, factory_id = excluded.factory_id
steps:
  - name: add an attribute to a composite type
    sql: ALTER TYPE dimensions ADD ATTRIBUTE depth numeric
  - name: drop attributes of a composite type and add one again
    sql: ALTER TYPE dimensions DROP ATTRIBUTE depth, DROP ATTRIBUTE unit, ADD ATTRIBUTE unit text
  - name: swap two enum labels around a write
    sql: |
      LOCK part;
      ALTER TYPE lifecycle RENAME VALUE 'draft' TO 'swap';
      UPDATE part SET size = ROW(revision, 'mm') WHERE random() < 0.5;
      ALTER TYPE lifecycle RENAME VALUE 'obsolete' TO 'draft';
      ALTER TYPE lifecycle RENAME VALUE 'swap' TO 'obsolete'
  - name: drop the initial supplier table
    sql: ALTER TABLE part DROP COLUMN IF EXISTS supplier_id; DROP TABLE IF EXISTS supplier
  - name: reference a new table
    sql: |
      CREATE TABLE supplier (id integer PRIMARY KEY, parent_id integer REFERENCES supplier, state lifecycle);
      INSERT INTO supplier SELECT n, 1 + n * 7 % 30, 'draft' FROM generate_series(1, 30) n;
      ALTER TABLE part ADD COLUMN supplier_id integer DEFAULT pick_integer(30) REFERENCES supplier
  - name: rename an enum label
    sql: ALTER TYPE lifecycle RENAME VALUE 'obsolete' TO 'end of life'
  - name: add a generated column
    sql: ALTER TABLE work_order ADD COLUMN is_open boolean GENERATED ALWAYS AS (closed_at IS NULL) STORED
  - name: select by inspector
    rules: rules-by-inspector.yaml
  - name: drop and add a column with the same name
    sql: ALTER TABLE calibration DROP COLUMN result, ADD COLUMN result text DEFAULT 'unknown'
  - name: select by work order
    rules: rules.yaml
  - name: change only the case of a table name and a column name
    sql: |
      ALTER TABLE supplier RENAME TO "Supplier";
      ALTER TABLE "Supplier" RENAME state TO "State"
  - name: retype a key in a reference cycle
    sql: ALTER TABLE work_order ALTER id TYPE bigint
  - name: replace a primary key
    sql: |
      ALTER TABLE component DROP CONSTRAINT component_pkey, ADD COLUMN id serial PRIMARY KEY,
          ADD CONSTRAINT component_pair UNIQUE (assembly_id, part_id)
  - name: write with all triggers disabled
    sql: |
      ALTER TABLE work_order DISABLE TRIGGER ALL;
      UPDATE work_order SET factory_id = pick_factory() WHERE id % 3 = 0;
      ALTER TABLE work_order ENABLE TRIGGER ALL
  - name: drop a referenced table
    sql: DROP TABLE "Supplier" CASCADE
  - name: restore the enum label
    sql: ALTER TYPE lifecycle RENAME VALUE 'end of life' TO 'obsolete'
  - name: restore the primary key
    sql: ALTER TABLE component DROP COLUMN id, DROP CONSTRAINT component_pair, ADD PRIMARY KEY (assembly_id, part_id)
  - name: restore the columns
    sql: |
      ALTER TABLE work_order DROP COLUMN is_open, ALTER id TYPE integer;
      ALTER TABLE part DROP COLUMN supplier_id
repeat_steps: true
