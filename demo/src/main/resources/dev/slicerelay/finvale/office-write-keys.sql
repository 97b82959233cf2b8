-- The source generates the keys of offices' orders. They are negative, so they never collide with head office's.
CREATE SEQUENCE IF NOT EXISTS office_order_id MINVALUE -1000000000 MAXVALUE -1 START -1000000000;
CREATE SEQUENCE IF NOT EXISTS office_order_line_id MINVALUE -1000000000 MAXVALUE -1 START -1000000000;
ALTER TABLE sales_order ALTER id SET DEFAULT nextval('office_order_id');
ALTER TABLE order_line ALTER id SET DEFAULT nextval('office_order_line_id');
