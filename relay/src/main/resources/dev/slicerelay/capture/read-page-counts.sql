SELECT id, id::regclass::text, pg_relation_size(id) / current_setting('block_size')::integer FROM unnest(?::oid[]) id
