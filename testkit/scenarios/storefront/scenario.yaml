# Declared and polymorphic references with missing parents, time windows, a table without a key, and citext keys.
offices: [North, south, EAST]

transactions:
  - name: write an order
    weight: 8
    sql: SELECT write_order()
  - name: delete an order and leave its children
    weight: 2
    sql: DELETE FROM orders WHERE id = (SELECT pick_id(40))
  - name: add, repeat and remove line items
    weight: 8
    sql: |
      DELETE FROM line_items WHERE random() < 0.04;
      INSERT INTO line_items VALUES (pick_id(40), 'S' || pick_id(40), 1), (pick_id(40), NULL, NULL);
      INSERT INTO line_items SELECT * FROM line_items ORDER BY random() LIMIT 3;
  - name: change quantities
    weight: 3
    sql: UPDATE line_items SET quantity = pick_id(2) WHERE random() < 0.05
  - name: write a note
    weight: 8
    sql: SELECT write_note(pick_id(40))
  - name: replace a product
    weight: 3
    sql: |
      DELETE FROM products WHERE id = (SELECT pick_id(80));
      INSERT INTO products VALUES (pick_id(40), 'S' || pick_id(40), pick_id(15)) ON CONFLICT (id) DO NOTHING;
  - name: swap the SKUs of two products
    weight: 2
    sql: |
      WITH pair AS MATERIALIZED (SELECT * FROM products ORDER BY random() LIMIT 2)
      UPDATE products SET sku = other.sku FROM pair own, pair other WHERE products.id = own.id AND other.id <> own.id
  - name: move a category
    weight: 2
    sql: INSERT INTO categories VALUES (pick_id(12), pick_id(15)) ON CONFLICT (id) DO UPDATE SET parent_id = excluded.parent_id
  - name: change the case of an address
    weight: 2
    sql: UPDATE users SET email = pick_case(email), invited_by = pick_email() WHERE email = (SELECT pick_email())

repeat_steps: true
steps:
  - name: change the window, a predicate and the followed keys
    rules: rules-by-product.yaml
  - name: rename the columns of a polymorphic reference
    sql: ALTER TABLE notes RENAME subject_type TO kind; ALTER TABLE notes RENAME subject_id TO target_id
  - name: add a column to the table without a key
    sql: ALTER TABLE line_items ADD remark text; UPDATE line_items SET remark = 'gift' WHERE random() < 0.3
  - name: undo the schema changes
    sql: |
      ALTER TABLE line_items DROP remark;
      ALTER TABLE notes RENAME kind TO subject_type;
      ALTER TABLE notes RENAME target_id TO subject_id;
  - name: restore the rules
    rules: rules.yaml
