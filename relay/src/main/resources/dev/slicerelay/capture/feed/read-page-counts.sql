SELECT index - 1, id::regclass::text, pg_relation_size(id) / current_setting('block_size')::integer
FROM unnest(?::oid[]) WITH ORDINALITY relation(id, index)
