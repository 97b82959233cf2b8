-- The office's counterpart of each enum of the source. An adopted type was created by the user.
CREATE TABLE IF NOT EXISTS _slicerelay_enum (
    source_namespace text,
    source_name text,
    local_type regtype NOT NULL,
    adopted boolean NOT NULL,
    PRIMARY KEY (source_namespace, source_name)
);

DELETE FROM _slicerelay_enum WHERE NOT EXISTS (SELECT FROM pg_type WHERE oid = local_type AND typtype = 'e')
