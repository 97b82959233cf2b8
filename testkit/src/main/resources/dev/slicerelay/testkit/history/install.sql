-- The record of what writers committed. Each writer's transaction appends to it, so it is exact after a crash too.
CREATE SCHEMA fault_test;

-- The rules that an office may reflect now: two versions while a rule change is in progress.
CREATE TABLE fault_test.rules (
    version integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    rules_text text NOT NULL
);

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
