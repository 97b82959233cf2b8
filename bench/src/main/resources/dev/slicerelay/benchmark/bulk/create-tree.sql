-- A fan-out of 5, in random order. Offices 1201 to 1499 are regional, and have nodes of the first three levels.
CREATE TABLE node AS
  SELECT id, nullif((id + 3) / 5, 0) AS parent_id, 'node ' || id AS name FROM generate_series(1, {nodes}) id ORDER BY md5(id::text);
ALTER TABLE node ADD PRIMARY KEY (id), ADD FOREIGN KEY (parent_id) REFERENCES node;
CREATE INDEX ON node (parent_id);
CREATE TABLE assignment (branch_id int REFERENCES branch, node_id int REFERENCES node, PRIMARY KEY (branch_id, node_id));
INSERT INTO assignment SELECT 2 + id % 1199, id FROM node WHERE id BETWEEN 782 AND 3906;
INSERT INTO assignment SELECT id, 2 + id % 155 FROM generate_series(1201, 1499) id;
ANALYZE;
