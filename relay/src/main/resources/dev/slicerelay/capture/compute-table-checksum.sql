SELECT slicerelay.compute_checksum(?::oid[] || ?::oid[], '{}', '{}')
