CREATE TABLE branch (id integer PRIMARY KEY);
CREATE TABLE family (id integer PRIMARY KEY);
CREATE TABLE kind (id integer PRIMARY KEY, family_id integer NOT NULL REFERENCES family);
CREATE TABLE product (id integer PRIMARY KEY, kind_id integer NOT NULL REFERENCES kind, name text NOT NULL);
CREATE TABLE price_list (id integer PRIMARY KEY);
CREATE TABLE price (
    id integer PRIMARY KEY,
    list_id integer NOT NULL REFERENCES price_list,
    product_id integer NOT NULL REFERENCES product,
    amount numeric(10, 2) NOT NULL
);
CREATE TABLE branch_list (
    branch_id integer REFERENCES branch,
    list_id integer REFERENCES price_list,
    PRIMARY KEY (branch_id, list_id)
);
CREATE TABLE customer (id integer PRIMARY KEY, branch_id integer NOT NULL REFERENCES branch, name text NOT NULL);
CREATE TABLE sale (
    id integer PRIMARY KEY,
    customer_id integer NOT NULL REFERENCES customer ON UPDATE CASCADE ON DELETE CASCADE,
    payer_id integer REFERENCES customer,
    product_id integer REFERENCES product
);

-- Product n has kind n and family n. Lists 1 and 2 share product 2. No list is assigned.
INSERT INTO branch VALUES (1), (2), (3);
INSERT INTO family SELECT generate_series(1, 6);
INSERT INTO kind SELECT id, id FROM family;
INSERT INTO product SELECT id, id, 'Product ' || id FROM kind;
INSERT INTO price_list VALUES (1), (2);
INSERT INTO price VALUES (11, 1, 1, 1.10), (12, 1, 2, 1.20), (22, 2, 2, 2.20), (23, 2, 3, 2.30);
INSERT INTO customer VALUES (1, 1, 'Ada'), (2, 1, 'Ben'), (3, 2, 'Cy'), (7, 1, 'Gus');
INSERT INTO sale (id, customer_id) VALUES (31, 3), (71, 7), (72, 7);
