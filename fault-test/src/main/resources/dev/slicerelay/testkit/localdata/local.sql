-- What every office adds to the replicated tables. :refused_amount is StockModel.REFUSED_AMOUNT.
ALTER TABLE fault_test_stock_item ADD COLUMN location text CHECK (amount <> :refused_amount);
CREATE INDEX fault_test_stock_by_label ON fault_test_stock_item (label, location);
CREATE INDEX fault_test_stock_by_amount ON fault_test_stock_part (amount) WHERE amount > 10;
CREATE TABLE fault_test_stock_note (item_id bigint PRIMARY KEY REFERENCES fault_test_stock_item ON DELETE CASCADE);
-- Triggers maintain this copy of the parts.
CREATE TABLE fault_test_stock_mirror (id bigint PRIMARY KEY, amount bigint);
INSERT INTO fault_test_stock_mirror SELECT id, amount FROM fault_test_stock_part;
-- The application's own record of its locations and notes, and its number of commits. No foreign key or trigger reaches these.
CREATE TABLE fault_test_stock_expected_location (item_id bigint PRIMARY KEY, location text);
CREATE TABLE fault_test_stock_expected_note (item_id bigint PRIMARY KEY);
CREATE TABLE fault_test_stock_counter (commit_count bigint, mirrors_updates integer);
INSERT INTO fault_test_stock_counter VALUES (0, :mirrors_updates);
