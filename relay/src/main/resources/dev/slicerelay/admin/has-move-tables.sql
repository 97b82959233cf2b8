SELECT to_regclass('slicerelay.large_delivery') IS NOT NULL
