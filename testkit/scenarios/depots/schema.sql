CREATE SCHEMA "Fleet";
CREATE TYPE vehicle_state AS ENUM ('idle', 'moving', 'scrapped');
CREATE DOMAIN litres AS numeric(7, 1);

CREATE TABLE "Depot" ("Code" text PRIMARY KEY, parent text REFERENCES "Depot" ON DELETE SET NULL);
CREATE TABLE "Fleet".vehicle (
    plate varchar(12) NOT NULL UNIQUE,
    depot text,
    state vehicle_state NOT NULL DEFAULT 'idle',
    fuel litres DEFAULT 0,
    range_km numeric GENERATED ALWAYS AS (fuel * 12.50) STORED
);
CREATE TABLE trip (
    plate text REFERENCES "Fleet".vehicle (plate) ON UPDATE CASCADE,
    started_at timestamp DEFAULT clock_timestamp(),
    duration interval,
    "order" jsonb,
    PRIMARY KEY (plate, started_at)
);

CREATE FUNCTION pick_depot() RETURNS text LANGUAGE sql AS $$
    SELECT (ARRAY['north', 'Süd 2', 'o''hare', 'hub'])[1 + floor(random() * 4)]
$$;
CREATE FUNCTION pick_plate() RETURNS text LANGUAGE sql AS 'SELECT plate FROM "Fleet".vehicle ORDER BY random() LIMIT 1';
