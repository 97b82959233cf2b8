-- The last column selects the relation's rows from its access target. The partition constraint lets the planner skip the others.
SELECT index - 1, slicerelay.format_access_target(id), pg_relation_size(id) / current_setting('block_size')::integer,
    id::regclass::text, CASE WHEN slicerelay.get_access_relation(id) = id THEN 'true'
        ELSE concat_ws(' AND ', 'tableoid = ' || id || '::oid', '(' || pg_get_partition_constraintdef(id) || ')') END
FROM unnest(?::oid[]) WITH ORDINALITY relation(id, index)
