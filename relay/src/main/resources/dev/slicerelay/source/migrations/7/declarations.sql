-- See Declaration.
CREATE TABLE IF NOT EXISTS slicerelay.declaration (
    kind text,
    subject text,
    value jsonb NOT NULL,
    id uuid NOT NULL DEFAULT pg_catalog.gen_random_uuid(),
    PRIMARY KEY (kind, subject)
);
