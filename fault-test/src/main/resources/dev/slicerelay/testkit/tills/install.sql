-- The tables that tills write to, and the record of every change to them. :office_type is the type of an office's id.
-- fault_test.office has the ids of the run's offices, numbered from 0. Each written row carries the serial number of its write.
CREATE TABLE fault_test_till_product (id integer PRIMARY KEY, listed boolean NOT NULL);
CREATE TABLE fault_test_till_customer (id integer PRIMARY KEY, office_id :office_type NOT NULL, phone bigint NOT NULL);
CREATE TABLE fault_test_till_order (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    customer_id integer NOT NULL REFERENCES fault_test_till_customer,
    serial bigint NOT NULL,
    line_count integer NOT NULL
);
CREATE TABLE fault_test_till_line (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    order_id bigint NOT NULL REFERENCES fault_test_till_order,
    product_id integer NOT NULL REFERENCES fault_test_till_product,
    quantity integer NOT NULL CONSTRAINT positive_quantity CHECK (quantity > 0),
    serial bigint NOT NULL
);
CREATE INDEX ON fault_test_till_order (customer_id);
CREATE INDEX ON fault_test_till_line (order_id);
CREATE TABLE fault_test_till_counter (office_id :office_type, number integer, serial_sum bigint NOT NULL, PRIMARY KEY (office_id, number));

-- A marker stays in its office's slice. It has no unique serial number, so that a duplicate would be stored.
CREATE TABLE fault_test_till_marker (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    office_id :office_type NOT NULL,
    serial bigint NOT NULL,
    note_a text NOT NULL,
    note_b text NOT NULL
);
CREATE TABLE fault_test_till_event (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, office_id :office_type NOT NULL, serial bigint NOT NULL);

CREATE FUNCTION fault_test_till_report(office :office_type, serial bigint) RETURNS bigint LANGUAGE sql AS
'INSERT INTO public.fault_test_till_event (office_id, serial) VALUES ($1, $2) RETURNING $2';

-- Product 0 is in no slice. Customers 0 to 29 are reassigned, and customer 1000 + N always belongs to office number N.
INSERT INTO fault_test_till_product SELECT id, id > 0 FROM generate_series(0, 5) id;
INSERT INTO fault_test_till_customer
SELECT n, id::text:::office_type, 0 FROM generate_series(0, 29) n JOIN fault_test.office ON number = n % (SELECT count(*) FROM fault_test.office)
UNION ALL SELECT 1000 + number, id::text:::office_type, 0 FROM fault_test.office;
INSERT INTO fault_test_till_order OVERRIDING SYSTEM VALUE SELECT -1 - number, 1000 + number, 0, 0 FROM fault_test.office;
INSERT INTO fault_test_till_counter SELECT id::text:::office_type, n, 0 FROM fault_test.office, generate_series(1, 2) n;
INSERT INTO fault_test_till_marker (office_id, serial, note_a, note_b) SELECT id::text:::office_type, 0, 'first', 'second' FROM fault_test.office;

-- Triggers append to these and take no lock, so the record does not serialize the writes that it checks.
CREATE TABLE fault_test.reassignment (xid xid, customer_id integer, office_id text);
CREATE INDEX ON fault_test.reassignment (customer_id);
INSERT INTO fault_test.reassignment SELECT pg_current_xact_id()::xid, id, office_id FROM fault_test_till_customer;
CREATE TABLE fault_test.effect (
    number bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    xid xid NOT NULL DEFAULT pg_current_xact_id()::xid,
    serial bigint,
    description text NOT NULL,
    row_id text,
    customer_id integer
);

-- A change with no serial number, such as a delete, belongs to the write of the previous change in its transaction.
CREATE FUNCTION fault_test.record_effect() RETURNS trigger LANGUAGE plpgsql SET search_path = public AS $$
DECLARE
    write_serial bigint := nullif(current_setting('fault_test.serial', true), '');
    description text := TG_OP || ' ' || substr(TG_TABLE_NAME, length('fault_test_till_') + 1);
    customer integer;
    parent fault_test_till_order;
BEGIN
    CASE description
        WHEN 'INSERT order' THEN
            write_serial := NEW.serial;
            customer := NEW.customer_id;
            description := format('order for customer %s with %s lines', NEW.customer_id, NEW.line_count);
        WHEN 'INSERT line' THEN
            SELECT * INTO parent FROM fault_test_till_order WHERE id = NEW.order_id;
            write_serial := NEW.serial;
            description := format('line in order %s of product %s', parent.serial, NEW.product_id);
        WHEN 'DELETE line' THEN
            SELECT customer_id INTO customer FROM fault_test_till_order WHERE id = OLD.order_id;
            description := format('deletion of line %s', OLD.serial);
        WHEN 'UPDATE counter' THEN
            write_serial := NEW.serial_sum - OLD.serial_sum;
            description := format('addition to counter %s of office %s', NEW.number, NEW.office_id);
        WHEN 'UPDATE customer' THEN
            IF current_setting('fault_test.reassigning', true) = 'on' THEN
                INSERT INTO fault_test.reassignment VALUES (pg_current_xact_id()::xid, NEW.id, NEW.office_id);
                RETURN NULL;
            ELSIF NEW.office_id = OLD.office_id THEN
                write_serial := NEW.phone;
                customer := NEW.id;
                description := format('replacement of phone %s of customer %s', OLD.phone, NEW.id);
            END IF;
        WHEN 'INSERT marker', 'INSERT event' THEN
            write_serial := NEW.serial;
            description := format('%s of office %s', split_part(description, ' ', 2), NEW.office_id);
        ELSE
            NULL;
    END CASE;
    INSERT INTO fault_test.effect (serial, description, row_id, customer_id) VALUES (write_serial, description, to_jsonb(NEW) ->> 'id', customer);
    PERFORM set_config('fault_test.serial', write_serial::text, true);
    RETURN NULL;
END $$;

DO $$
DECLARE
    name text;
BEGIN
    FOREACH name IN ARRAY '{product, customer, "order", line, counter, marker, event}'::text[] LOOP
        EXECUTE format('CREATE TRIGGER record_effect AFTER INSERT OR UPDATE OR DELETE ON fault_test_till_%s FOR EACH ROW'
            || ' EXECUTE FUNCTION fault_test.record_effect()', name);
    END LOOP;
END $$
