SELECT ?::regclass::oid
