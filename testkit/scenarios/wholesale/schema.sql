CREATE SEQUENCE next_id START 100000;

CREATE TABLE currency (code char(3) PRIMARY KEY, rate double precision NOT NULL);

-- A branch and its manager reference each other.
CREATE TABLE branch (id integer PRIMARY KEY, name text NOT NULL, manager_id integer NOT NULL);
CREATE TABLE employee (
    id integer PRIMARY KEY,
    branch_id integer NOT NULL REFERENCES branch DEFERRABLE INITIALLY DEFERRED,
    mentor_id integer REFERENCES employee,
    hired_on date
);
ALTER TABLE branch ADD FOREIGN KEY (manager_id) REFERENCES employee DEFERRABLE INITIALLY DEFERRED;

CREATE TABLE kind (id integer PRIMARY KEY, parent_id integer REFERENCES kind, name text NOT NULL);
CREATE TABLE product (
    id bigint PRIMARY KEY,
    code text NOT NULL UNIQUE,
    kind_id integer REFERENCES kind,
    weight real,
    thumbnail bytea,
    purchase_cost numeric(10, 2)
);
CREATE TABLE price_list (id integer PRIMARY KEY, currency_code char(3) NOT NULL REFERENCES currency, name text);
CREATE TABLE price (
    list_id integer REFERENCES price_list,
    product_id bigint REFERENCES product ON UPDATE CASCADE,
    amount numeric(12, 2) NOT NULL,
    PRIMARY KEY (list_id, product_id)
);
CREATE TABLE branch_list (
    branch_id integer REFERENCES branch,
    list_id integer REFERENCES price_list,
    PRIMARY KEY (branch_id, list_id)
);

CREATE TABLE customer (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    branch_id integer REFERENCES branch,
    owner_id uuid REFERENCES customer ON UPDATE CASCADE ON DELETE SET NULL,
    name text NOT NULL,
    closed boolean NOT NULL DEFAULT false,
    tags text[]
);
CREATE TABLE sale (
    id bigint PRIMARY KEY DEFAULT nextval('next_id'),
    customer_id uuid NOT NULL REFERENCES customer ON UPDATE CASCADE ON DELETE CASCADE,
    payer_id uuid REFERENCES customer ON UPDATE CASCADE ON DELETE SET NULL,
    placed_at timestamptz NOT NULL DEFAULT clock_timestamp(),
    total numeric NOT NULL DEFAULT 0,
    revision integer NOT NULL DEFAULT 0
);
CREATE TABLE sale_line (
    sale_id bigint REFERENCES sale ON DELETE CASCADE,
    line_number integer,
    product_code text REFERENCES product (code) DEFERRABLE INITIALLY DEFERRED,
    quantity integer NOT NULL,
    PRIMARY KEY (sale_id, line_number)
) PARTITION BY RANGE (line_number);
CREATE TABLE sale_line_low PARTITION OF sale_line FOR VALUES FROM (-10) TO (0);
CREATE TABLE sale_line_high PARTITION OF sale_line FOR VALUES FROM (0) TO (10);

-- The name sorts first, so this trigger updates the row again before a capture trigger sees the first update.
CREATE FUNCTION count_revision() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE sale SET revision = revision + 1 WHERE id = NEW.id;
    RETURN NULL;
END $$;
CREATE TRIGGER "0_count_revision" AFTER UPDATE OF total ON sale FOR EACH ROW EXECUTE FUNCTION count_revision();

CREATE FUNCTION pick_number(maximum integer) RETURNS integer LANGUAGE sql AS 'SELECT 1 + floor(random() * maximum)';
CREATE FUNCTION pick_branch() RETURNS integer LANGUAGE sql AS 'SELECT id FROM branch ORDER BY random() LIMIT 1';
CREATE FUNCTION pick_customer() RETURNS uuid LANGUAGE sql AS 'SELECT id FROM customer ORDER BY random() LIMIT 1';
CREATE FUNCTION pick_sale() RETURNS bigint LANGUAGE sql AS 'SELECT id FROM sale ORDER BY random() LIMIT 1';
CREATE FUNCTION pick_product() RETURNS bigint LANGUAGE sql AS 'SELECT id FROM product ORDER BY random() LIMIT 1';
CREATE FUNCTION pick_code() RETURNS text LANGUAGE sql AS 'SELECT code FROM product ORDER BY random() LIMIT 1';

-- Init must reach this table, so that offices receive the one that a step creates under its name.
CREATE TABLE brand (id integer PRIMARY KEY);
ALTER TABLE product ADD COLUMN brand_id integer REFERENCES brand;
