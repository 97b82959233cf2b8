-- A practice management system ported from a desktop database: natural text keys that change,
-- references across text types and collations, and quoted identifiers.
CREATE SCHEMA "Front Desk";
CREATE SCHEMA billing;
CREATE COLLATION numeric_order (provider = icu, locale = 'und-u-kn-true');
CREATE SEQUENCE serial_number START 1000;

CREATE TABLE "Clinic" (code varchar(12) PRIMARY KEY, "Name" text NOT NULL);
CREATE TABLE billing.insurer (code char(6) PRIMARY KEY, name text, "Rebate %" numeric(5, 2));
CREATE TABLE diagnosis (code text COLLATE numeric_order PRIMARY KEY, "desc" text);
CREATE TABLE "user" (
    id integer PRIMARY KEY,
    login text NOT NULL UNIQUE,
    clinic text COLLATE "C" REFERENCES "Clinic" ON UPDATE CASCADE ON DELETE SET NULL,
    supervisor text REFERENCES "user" (login) ON UPDATE CASCADE ON DELETE SET NULL,
    password_hash text
);
CREATE TABLE "Front Desk"."Patient" (
    "Chart #" text COLLATE "und-x-icu" PRIMARY KEY,
    clinic varchar(12) DEFAULT 'NORTH' REFERENCES "Clinic" ON UPDATE CASCADE ON DELETE SET DEFAULT,
    national_id varchar(20) UNIQUE,
    guarantor text COLLATE "C" REFERENCES "Front Desk"."Patient" (national_id) ON UPDATE CASCADE ON DELETE SET NULL,
    insurer varchar(8) DEFAULT 'SELF' REFERENCES billing.insurer ON UPDATE CASCADE ON DELETE SET DEFAULT,
    "Status" char(3),
    "Known ""As""" text,
    "größe" real
);
CREATE TABLE "Front Desk"."Visit.Log" (
    "Chart #" varchar(40) COLLATE "C" REFERENCES "Front Desk"."Patient" ON UPDATE CASCADE ON DELETE CASCADE,
    "order" smallint,
    physician text CONSTRAINT visit_physician REFERENCES "user" (login) ON UPDATE CASCADE ON DELETE SET NULL,
    diagnosis text COLLATE numeric_order REFERENCES diagnosis ON UPDATE CASCADE ON DELETE SET NULL,
    "sealed?" boolean,
    notes text,
    PRIMARY KEY ("order", "Chart #")
);
CREATE TABLE billing.claim (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    chart text,
    visit bigint,
    rowid integer,
    amount numeric(9, 2),
    submitted_to varchar(8),
    FOREIGN KEY (chart, visit) REFERENCES "Front Desk"."Visit.Log" ("Chart #", "order")
        ON UPDATE CASCADE ON DELETE SET NULL (visit)
);
-- Has the same name as public."user".
CREATE TABLE billing."user" (
    login text PRIMARY KEY REFERENCES public."user" (login) ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED,
    "limit" money
);
CREATE TABLE referral (
    chart text REFERENCES "Front Desk"."Patient" ON UPDATE CASCADE ON DELETE CASCADE,
    "to" char(12),
    expires date,
    PRIMARY KEY (chart, "to")
);
ALTER TABLE referral ADD FOREIGN KEY ("to") REFERENCES "Clinic" ON UPDATE CASCADE ON DELETE CASCADE NOT VALID;

CREATE FUNCTION pick_value(VARIADIC choices text[]) RETURNS text LANGUAGE sql
    AS 'SELECT choices[1 + floor(random() * cardinality(choices))]';
CREATE FUNCTION pick_clinic() RETURNS text LANGUAGE sql AS 'SELECT code FROM "Clinic" ORDER BY random() LIMIT 1';
CREATE FUNCTION pick_insurer() RETURNS text LANGUAGE sql AS 'SELECT code::text FROM billing.insurer ORDER BY random() LIMIT 1';
CREATE FUNCTION pick_chart() RETURNS text LANGUAGE sql
    AS 'SELECT "Chart #" FROM "Front Desk"."Patient" ORDER BY random() LIMIT 1';
CREATE FUNCTION pick_login() RETURNS text LANGUAGE sql
    AS 'SELECT login FROM "user" ORDER BY random() LIMIT 1';
CREATE FUNCTION pick_diagnosis() RETURNS text LANGUAGE sql
    AS 'SELECT code FROM diagnosis ORDER BY random() LIMIT 1';
CREATE FUNCTION pick_text() RETURNS text LANGUAGE sql AS $$
    SELECT pick_value('', ' ', '\N', 'NULL', E'a\tb', E'a\r\nb', 'O''Neil', '"', '\', '(,)', '{}', '00', '1e', 'é', U&'e\0301', '😀')
$$;
CREATE FUNCTION generate_chart() RETURNS text LANGUAGE sql
    AS $$ SELECT pick_text() || pick_value('', '1', '1 ', 'a', 'A', '2', '3', '4') $$;

CREATE ROLE clerk;
GRANT USAGE ON SCHEMA billing TO clerk;
GRANT SELECT, UPDATE ON billing.claim TO clerk;
