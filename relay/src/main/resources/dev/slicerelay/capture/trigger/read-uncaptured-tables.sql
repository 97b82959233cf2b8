-- The tables without the triggers that suit them, and whether relays can work with those that they have.
SELECT format('%I.%I', n.nspname, c.relname), slicerelay.get_trigger_level(id) <= 2 AND slicerelay.has_trigger(id, 1)
FROM unnest(?::oid[]) id JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE NOT slicerelay.is_captured(id)
