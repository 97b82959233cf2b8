-- Whether an access target still covers the relation with an id.
SELECT regexp_replace(?, '^ONLY ', '')::regclass = slicerelay.get_access_relation(?::oid)
