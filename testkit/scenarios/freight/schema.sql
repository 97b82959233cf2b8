-- A freight system: partitioned tables, composite keys that contain the office id, references
-- across numeric types, and batch jobs that reload whole tables.
CREATE SCHEMA archive;
CREATE TABLE terminal (id bigint PRIMARY KEY, name text);
CREATE TABLE tariff (id numeric PRIMARY KEY, name text, margin numeric(6, 3));
CREATE TABLE tariff_band (
    tariff_id numeric(8, 2) REFERENCES tariff ON UPDATE CASCADE ON DELETE CASCADE,
    max_weight double precision,
    price numeric(15, 4),
    PRIMARY KEY (tariff_id, max_weight)
);
CREATE TABLE sailing (departs date PRIMARY KEY, vessel text);
CREATE TABLE exchange_rate (currency char(3), valid_from timestamptz, rate numeric, PRIMARY KEY (currency, valid_from));

CREATE TABLE shipment (
    terminal_id integer REFERENCES terminal,
    number integer,
    destination_id smallint REFERENCES terminal,
    tariff_id integer REFERENCES tariff ON UPDATE CASCADE ON DELETE SET NULL,
    sails_on date CONSTRAINT shipment_sailing REFERENCES sailing,
    state text,
    PRIMARY KEY (terminal_id, number)
) PARTITION BY HASH (number);
CREATE TABLE shipment_0 PARTITION OF shipment FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE shipment_1 PARTITION OF shipment FOR VALUES WITH (MODULUS 2, REMAINDER 1);

CREATE TABLE scan (
    id bigserial,
    year integer,
    terminal_id bigint,
    number bigint,
    location text,
    weight integer,
    PRIMARY KEY (id, year),
    CONSTRAINT scan_shipment FOREIGN KEY (number, terminal_id) REFERENCES shipment (number, terminal_id)
        MATCH FULL ON UPDATE CASCADE ON DELETE CASCADE
) PARTITION BY RANGE (year);
CREATE TABLE scan_2006 PARTITION OF scan FOR VALUES FROM (2006) TO (2007);
CREATE TABLE scan_2007 PARTITION OF scan FOR VALUES FROM (2007) TO (2008) PARTITION BY HASH (id);
CREATE TABLE scan_2007_0 PARTITION OF scan_2007 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE scan_2007_1 PARTITION OF scan_2007 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE TABLE scan_default PARTITION OF scan DEFAULT;
-- This partition has another column order than its parent, and a dropped column.
CREATE TABLE archive.scan_2005 (
    weight integer, obsolete text, location text, number bigint, terminal_id bigint, year integer NOT NULL, id bigint NOT NULL
);
ALTER TABLE archive.scan_2005 DROP COLUMN obsolete;
ALTER TABLE scan ATTACH PARTITION archive.scan_2005 FOR VALUES FROM (2005) TO (2006);

CREATE TABLE dock_queue (
    terminal_id smallint REFERENCES terminal,
    position integer,
    trailer integer NOT NULL,
    UNIQUE (terminal_id, trailer) DEFERRABLE,
    PRIMARY KEY (terminal_id, position) DEFERRABLE INITIALLY DEFERRED
) PARTITION BY LIST (terminal_id);
CREATE TABLE dock_queue_west PARTITION OF dock_queue FOR VALUES IN (-1, 0, 1);
CREATE TABLE dock_queue_east PARTITION OF dock_queue DEFAULT;

CREATE FUNCTION pick_integer(minimum integer, maximum integer) RETURNS integer LANGUAGE sql
    AS 'SELECT minimum + floor(random() * (maximum - minimum + 1))::integer';
CREATE PROCEDURE insert_scans(row_count integer) LANGUAGE sql AS $$
    INSERT INTO scan (year, terminal_id, number, location, weight)
    SELECT pick_integer(2004, 2007), terminal_id, number, (ARRAY['gate_1', 'gate21', 'yard', NULL])[pick_integer(1, 4)], pick_integer(1, 100)
    FROM shipment ORDER BY random() LIMIT row_count
$$;
