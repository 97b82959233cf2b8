BEGIN IMMEDIATE;
ALTER TABLE price ADD COLUMN local_note TEXT;
ALTER TABLE product ADD COLUMN local_stock_count INTEGER NOT NULL DEFAULT 0;
CREATE INDEX local_price_valid_from ON price (valid_from);
CREATE INDEX local_product_name ON product (name);
COMMIT;
