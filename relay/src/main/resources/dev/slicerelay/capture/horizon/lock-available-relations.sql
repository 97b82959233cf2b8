SELECT id, statement FROM slicerelay.lock_available_relations(?::oid[])
