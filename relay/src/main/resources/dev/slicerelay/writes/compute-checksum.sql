SELECT slicerelay.compute_write_checksum(?::text::oid[], ?::text::oid[], ?::text::name[], ?::text::name[])
