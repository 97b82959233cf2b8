CREATE TABLE fault_test_stock_clock (id integer PRIMARY KEY, version bigint NOT NULL, has_refusals integer NOT NULL);
CREATE TABLE fault_test_stock_shelf (id bigint PRIMARY KEY, office_id :office_type NOT NULL, amount bigint NOT NULL, label text NOT NULL);
CREATE TABLE fault_test_stock_item (id bigint PRIMARY KEY, shelf_id bigint NOT NULL REFERENCES fault_test_stock_shelf, amount bigint NOT NULL, label text NOT NULL);
CREATE TABLE fault_test_stock_part (id bigint PRIMARY KEY, item_id bigint NOT NULL REFERENCES fault_test_stock_item, amount bigint NOT NULL, label text NOT NULL);
INSERT INTO fault_test_stock_clock VALUES (0, -1, 1);
