-- The record of what writers committed. Each writer's transaction appends to it, so it is exact after a crash too.
CREATE SCHEMA fault_test;

-- The rules that an office may reflect now: several versions until the newest is active. stored is set after init.
CREATE TABLE fault_test.rules (
    version integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    rules_text text NOT NULL,
    stored boolean NOT NULL DEFAULT false
);

CREATE FUNCTION fault_test.list_types(relation oid, columns smallint[]) RETURNS oid[] LANGUAGE sql STABLE
RETURN ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = relation AND attnum = ANY (columns) ORDER BY attnum);

CREATE VIEW fault_test.current_key AS
SELECT oid, contype, conrelid, conkey, confrelid, confkey, conpfeqop,
       fault_test.list_types(conrelid, conkey) || fault_test.list_types(confrelid, confkey) AS types
FROM pg_constraint WHERE contype = 'f';

-- The foreign keys that an office may reflect now: several versions until the newest is active.
CREATE TABLE fault_test.key_set (version integer PRIMARY KEY, keys fault_test.current_key[] NOT NULL);

CREATE VIEW fault_test.current_name AS
SELECT attrelid, attnum, attname::text AS column_name,
       CASE nspname WHEN 'public' THEN '' ELSE nspname || '.' END || relname AS table_name
FROM pg_attribute
JOIN pg_class ON pg_class.oid = attrelid
JOIN pg_namespace ON pg_namespace.oid = relnamespace
WHERE relkind IN ('r', 'p') AND attnum > 0 AND NOT attisdropped
  AND nspname NOT IN ('pg_catalog', 'information_schema', 'slicerelay', 'fault_test');

-- The names that tables and columns had when each version of the rules was added.
CREATE TABLE fault_test.original_name (version integer REFERENCES fault_test.rules ON DELETE CASCADE, LIKE fault_test.current_name);

-- rules_versions and existing_offices are NULL for a commit that changes only the load table.
CREATE TABLE fault_test.commit (
    number bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    committed_at timestamptz NOT NULL DEFAULT clock_timestamp(),
    name text NOT NULL,
    load_digest_delta bigint NOT NULL DEFAULT 0,
    rules_versions integer[],
    existing_offices text[]
);

-- changes is in the format of TrackedRows, relative to the previous row of the same office and rules version.
CREATE TABLE fault_test.slice_change (
    office_id text,
    commit_number bigint,
    rules_version integer,
    digest bigint NOT NULL,
    changes text NOT NULL,
    PRIMARY KEY (office_id, commit_number, rules_version)
);
