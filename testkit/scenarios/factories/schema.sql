-- A manufacturing system with its logic in triggers: uuid keys, a recursive bill of materials,
-- reference cycles, user-defined types and extreme values.
CREATE TYPE lifecycle AS ENUM ('draft', 'released', 'obsolete');
CREATE TYPE dimensions AS (width numeric, unit text);
CREATE DOMAIN quantity AS numeric(12, 3) CHECK (VALUE >= 0);
CREATE DOMAIN badge AS integer;

CREATE TABLE factory (id uuid PRIMARY KEY, name text, manager badge NOT NULL);
CREATE TABLE employee (
    id badge PRIMARY KEY,
    factory_id uuid NOT NULL REFERENCES factory DEFERRABLE INITIALLY DEFERRED,
    mentor bigint REFERENCES employee ON DELETE SET NULL,
    salary money
);
ALTER TABLE factory ADD FOREIGN KEY (manager) REFERENCES employee DEFERRABLE INITIALLY DEFERRED;
CREATE TABLE part (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    replaced_by uuid REFERENCES part ON UPDATE CASCADE ON DELETE SET NULL,
    state lifecycle DEFAULT 'released',
    size dimensions,
    drawing bytea,
    revision integer NOT NULL DEFAULT 0,
    label text GENERATED ALWAYS AS ('rev ' || revision::text) STORED
);
ALTER TABLE part ALTER drawing SET STORAGE EXTERNAL;
CREATE TABLE component (
    assembly_id uuid REFERENCES part ON UPDATE CASCADE ON DELETE CASCADE,
    part_id uuid REFERENCES part ON UPDATE CASCADE ON DELETE CASCADE,
    amount quantity,
    PRIMARY KEY (assembly_id, part_id),
    CHECK (assembly_id <> part_id)
);
CREATE TABLE work_order (
    id integer PRIMARY KEY,
    factory_id uuid REFERENCES factory,
    part_id uuid REFERENCES part ON UPDATE CASCADE ON DELETE SET NULL,
    last_inspection_id bigint,
    inspection_count integer NOT NULL DEFAULT 0,
    closed_at timestamp
);
CREATE TABLE inspection (
    id bigint GENERATED ALWAYS AS IDENTITY (START 9007199254740993) PRIMARY KEY,
    work_order_id integer NOT NULL REFERENCES work_order ON UPDATE CASCADE ON DELETE CASCADE,
    inspector badge REFERENCES employee,
    reading double precision, tolerance real, exact_reading numeric, cost numeric(15, 6), rounded numeric(4, -3),
    measured_at timestamptz, measured_on date, shift_start time, shift_end timetz, duration interval,
    raw_report json, report jsonb, samples integer[], tags text[], limits numrange, outages int4multirange,
    flags varbit, grade "char", device inet, adapter macaddr, location point, keywords tsvector, signature bytea
);
ALTER TABLE work_order ADD CONSTRAINT last_inspection FOREIGN KEY (last_inspection_id) REFERENCES inspection ON DELETE SET NULL NOT VALID;
CREATE TABLE calibration (
    serial bytea, period interval, channels integer[], factory_id uuid, result text,
    PRIMARY KEY (serial, period, channels)
);

CREATE FUNCTION pick_value(VARIADIC choices text[]) RETURNS text LANGUAGE sql
    AS 'SELECT choices[1 + floor(random() * cardinality(choices))]';
CREATE FUNCTION pick_integer(maximum integer) RETURNS integer LANGUAGE sql AS 'SELECT 1 + floor(random() * maximum)::integer';
CREATE FUNCTION pick_factory() RETURNS uuid LANGUAGE sql AS 'SELECT id FROM factory ORDER BY random() LIMIT 1';
CREATE FUNCTION pick_part() RETURNS uuid LANGUAGE sql AS 'SELECT id FROM part ORDER BY random() LIMIT 1';
CREATE PROCEDURE insert_inspections(row_count integer) LANGUAGE sql AS $$
    INSERT INTO inspection (work_order_id, inspector, reading, tolerance, exact_reading, cost, rounded, measured_at, measured_on,
        shift_start, shift_end, duration, raw_report, report, samples, tags, limits, outages, flags, grade, device, adapter,
        location, keywords, signature)
    SELECT id, pick_integer(24),
        pick_value('NaN', '-Infinity', '-0', '5e-324', '1.7976931348623157e308', '0.30000000000000004', '1e15', NULL)::float8,
        pick_value('NaN', 'Infinity', '1e-45', '3.4028235e38', '0.1', '16777216')::real,
        pick_value('NaN', 'Infinity', '1.500', '1e40', '1e-40', '9223372036854775808')::numeric,
        pick_value('NaN', '999999999.999999', '-0.000001', '7')::numeric,
        pick_value('9999000', '1499', '0')::numeric,
        pick_value('infinity', '0001-01-01 00:00+01', '9999-12-31 23:59:59.999999-01', '1883-01-01 12:00 America/New_York', '2006-04-02 02:30:00.5+00')::timestamptz,
        pick_value('-infinity', '4713-01-01 BC', '5874897-12-31', '1582-10-10', '0099-01-01')::date,
        pick_value('24:00', '00:00', '23:59:59.999999')::time,
        pick_value('24:00-15:59', '12:00+05:45:30')::timetz,
        pick_value('-1 year +2 days -00:00:00.000001', '178000000 years', '-1 day -2 hours', '0')::interval,
        pick_value('{"a": 1,  "a": 2}', 'null', ' 1.0 ', '"\u0000"', NULL)::json,
        pick_value('null', '1.10', '"text"', '{"é": [1e30, null]}', NULL)::jsonb,
        pick_value('{}', '[0:1]={1,NULL}', '{{1,2},{3,4}}')::integer[],
        pick_value('{NULL,"NULL",""}', '{"a,b","\\","\""}')::text[],
        pick_value('empty', '(,)', '[1.0,2.00)')::numrange,
        pick_value('{}', '{[1,2],[5,)}')::int4multirange,
        pick_value('', '0010', '1')::varbit,
        pick_value('', 'A', '\', '\377')::"char",
        pick_value('192.0.2.1', '192.0.2.1/24', '2001:db8::1')::inet,
        '08:00:2b:01:02:03', point(random(), 'NaN'),
        pick_value('', 'a:1A b:2')::tsvector,
        pick_value('', '\x00', '\x5c4e00ff', NULL)::bytea
    FROM work_order ORDER BY random() LIMIT row_count
$$;

CREATE FUNCTION increment_revision() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.revision := OLD.revision + 1;
    RETURN NEW;
END $$;
CREATE TRIGGER zz_increment_revision BEFORE UPDATE ON part FOR EACH ROW EXECUTE FUNCTION increment_revision();

-- Replaces the deletion of an open work order with an update.
CREATE FUNCTION close_work_order() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE work_order SET closed_at = clock_timestamp() WHERE id = OLD.id;
    RETURN NULL;
END $$;
CREATE TRIGGER close_work_order BEFORE DELETE ON work_order FOR EACH ROW WHEN (OLD.closed_at IS NULL) EXECUTE FUNCTION close_work_order();

-- The trigger name sorts first, so the nested update completes before other triggers see the outer one.
CREATE FUNCTION transfer_work_order() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE work_order SET factory_id = pick_factory(), inspection_count = 0 WHERE id = NEW.id;
    RETURN NULL;
END $$;
CREATE TRIGGER "!transfer" AFTER INSERT OR UPDATE ON work_order FOR EACH ROW WHEN (NEW.inspection_count >= 2)
    EXECUTE FUNCTION transfer_work_order();

CREATE FUNCTION count_inspection() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE work_order SET last_inspection_id = NEW.id, inspection_count = inspection_count + 1
    WHERE id = (SELECT work_order_id FROM inspection WHERE id = NEW.id);
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER count_inspection AFTER INSERT ON inspection DEFERRABLE INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION count_inspection();

CREATE FUNCTION discard_inspection() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM inspection WHERE id = NEW.id;
    RETURN NULL;
END $$;
CREATE TRIGGER "!discard" AFTER INSERT ON inspection FOR EACH ROW WHEN (NEW.id % 7 = 0) EXECUTE FUNCTION discard_inspection();

-- Init must reach this table, so that offices receive the one that a step creates under its name.
CREATE TABLE supplier (id integer PRIMARY KEY);
ALTER TABLE part ADD COLUMN supplier_id integer REFERENCES supplier;
