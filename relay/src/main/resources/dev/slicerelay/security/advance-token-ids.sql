-- Logical replication copies the rows of a table, but not the state of its sequence.
SELECT setval('slicerelay.credential_id_seq', max(id)) FROM slicerelay.credential
HAVING max(id) >= (SELECT last_value FROM slicerelay.credential_id_seq)
