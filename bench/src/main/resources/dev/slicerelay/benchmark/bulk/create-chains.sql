-- Each row of 1,500 chains references its predecessor. An office selects only the latest row of a chain.
CREATE TABLE revision AS
  SELECT id, CASE WHEN id > 1500 THEN id - 1500 END AS previous_id,
    CASE WHEN id > 1500 * ({length} - 1) THEN 2 + id % 1499 END AS branch_id
  FROM generate_series(1, 1500 * {length}) id;
ALTER TABLE revision ADD PRIMARY KEY (id), ADD FOREIGN KEY (previous_id) REFERENCES revision;
CREATE INDEX ON revision (id) WHERE branch_id IS NOT NULL;
ANALYZE;
