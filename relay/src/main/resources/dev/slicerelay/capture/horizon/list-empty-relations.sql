SELECT id FROM unnest(?::bigint[]::oid[]) id WHERE slicerelay.is_empty(id)
