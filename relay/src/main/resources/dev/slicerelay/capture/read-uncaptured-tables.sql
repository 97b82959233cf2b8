SELECT format('%I.%I', n.nspname, c.relname) FROM unnest(?::oid[]) id
JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE NOT slicerelay.is_captured(id)
