CREATE TYPE job_state AS ENUM ('booked', 'started', 'finished');

CREATE TABLE workshop (id integer PRIMARY KEY);
CREATE TABLE supplier (id integer PRIMARY KEY, name text);
CREATE TABLE part (id integer PRIMARY KEY, code text NOT NULL UNIQUE, supplier_id integer, cost text);
CREATE TABLE price_list (id integer PRIMARY KEY, revision integer NOT NULL);
CREATE TABLE price (list_id integer REFERENCES price_list, part_id integer REFERENCES part, amount integer, PRIMARY KEY (list_id, part_id));
CREATE INDEX ON price (amount);
CREATE TABLE subscription (id integer PRIMARY KEY, workshop_id integer REFERENCES workshop, list_id integer REFERENCES price_list);
CREATE TABLE card (id integer PRIMARY KEY, number text);
CREATE TABLE customer (
    id integer PRIMARY KEY,
    workshop_id integer REFERENCES workshop,
    referrer_id integer REFERENCES customer,
    card_id integer REFERENCES card,
    badge integer,
    score integer,
    biography text
);
CREATE TABLE job (id integer PRIMARY KEY, customer_id integer REFERENCES customer, opened_at timestamptz, state job_state);
CREATE TABLE job_event (id integer, year integer, job_id integer REFERENCES job ON DELETE CASCADE, minutes integer, PRIMARY KEY (id, year))
    PARTITION BY LIST (year);
CREATE TABLE job_event_1 PARTITION OF job_event FOR VALUES IN (1);
CREATE TABLE job_event_2 PARTITION OF job_event FOR VALUES IN (2);
CREATE TABLE job_part (job_id integer, part_code text, quantity integer);
CREATE TABLE remark (id integer PRIMARY KEY, subject_type text, subject_id integer, body text);

CREATE FUNCTION pick_id(id_count integer) RETURNS integer LANGUAGE sql AS 'SELECT 1 + floor(random() * id_count)';
-- Slices are recorded at commits, so no row may reach the end of a time window during a run: each is 5 days from it.
CREATE FUNCTION pick_time() RETURNS timestamptz LANGUAGE sql AS $$ SELECT now() - (pick_id(4) * 10 - 5) * interval '1 day' $$;

CREATE FUNCTION write_job(job_id integer) RETURNS void LANGUAGE sql AS $$
    INSERT INTO job VALUES (job_id, pick_id(120), pick_time(), (SELECT state FROM unnest(enum_range(NULL::job_state)) state ORDER BY random() LIMIT 1))
    ON CONFLICT (id) DO UPDATE SET customer_id = excluded.customer_id, opened_at = excluded.opened_at, state = excluded.state
$$;
CREATE FUNCTION write_events(row_count integer) RETURNS void LANGUAGE sql AS $$
    INSERT INTO job_event SELECT pick_id(150), pick_id(2), id, pick_id(1000) FROM job ORDER BY random() LIMIT row_count ON CONFLICT DO NOTHING
$$;
CREATE FUNCTION write_remark(remark_id integer) RETURNS void LANGUAGE sql AS $$
    DELETE FROM remark WHERE id = remark_id;
    INSERT INTO remark VALUES (remark_id, (ARRAY['Job', 'Customer', 'Part', 'Other'])[pick_id(4)], pick_id(150), md5(random()::text))
$$;
