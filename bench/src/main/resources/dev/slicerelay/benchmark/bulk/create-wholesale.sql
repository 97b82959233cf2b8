-- Each customer has 4 orders of 4 lines. Each office from 2 on has 2 lists. List 0 has 300,000 prices and no office.
SELECT setseed(0.5);
CREATE TABLE kind AS SELECT id, 'kind ' || id AS name FROM generate_series(1, 2000) id;
CREATE TABLE product AS
  SELECT id, 1 + id % 2000 AS kind_id, CASE WHEN id % 1000 = 0 THEN id - 1 END AS replaced_by, 'product ' || id AS name
  FROM generate_series(1, 500000) id;
CREATE TABLE customer AS
  SELECT id, 2 + id % 1499 AS branch_id, 'customer ' || id AS name FROM generate_series(1, {customers}) id;
CREATE TABLE sales_order AS
  SELECT id, 1 + id % {customers} AS customer_id, CASE WHEN id % 1000 = 0 THEN id - 1 END AS replaced_by
  FROM generate_series(1, 4 * {customers}) id;
CREATE TABLE order_line AS
  SELECT id, 1 + (id - 1) / 4 AS order_id, 1 + floor(500000 * random() ^ 3)::int AS product_id
  FROM generate_series(1, 16 * {customers}) id;
CREATE TABLE price_list AS SELECT id, 'list ' || id AS name FROM generate_series(0, 100) id;
CREATE TABLE list_assignment AS
  SELECT DISTINCT branch_id, 1 + floor(100 * random())::int AS list_id
  FROM generate_series(2, 1500) branch_id, generate_series(1, 2);
CREATE TABLE price AS
  SELECT id, CASE WHEN id > 1000000 THEN 0 ELSE 1 + (id - 1) / 10000 END AS list_id,
    (1 + id::bigint * 7919 % 500000)::int AS product_id, 100 AS cents
  FROM generate_series(1, 1300000) id;

ALTER TABLE kind ADD PRIMARY KEY (id);
ALTER TABLE product ADD PRIMARY KEY (id), ADD FOREIGN KEY (kind_id) REFERENCES kind;
ALTER TABLE customer ADD PRIMARY KEY (id), ADD FOREIGN KEY (branch_id) REFERENCES branch;
ALTER TABLE sales_order ADD PRIMARY KEY (id), ADD FOREIGN KEY (customer_id) REFERENCES customer;
ALTER TABLE order_line ADD PRIMARY KEY (id), ADD FOREIGN KEY (order_id) REFERENCES sales_order,
  ADD FOREIGN KEY (product_id) REFERENCES product;
ALTER TABLE price_list ADD PRIMARY KEY (id);
ALTER TABLE list_assignment ADD PRIMARY KEY (branch_id, list_id), ADD FOREIGN KEY (branch_id) REFERENCES branch,
  ADD FOREIGN KEY (list_id) REFERENCES price_list;
ALTER TABLE price ADD PRIMARY KEY (id), ADD FOREIGN KEY (list_id) REFERENCES price_list,
  ADD FOREIGN KEY (product_id) REFERENCES product;
ANALYZE;
