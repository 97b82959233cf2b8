SELECT slicerelay.drop_triggers(root, ?, 0) FROM to_regclass(?) root WHERE root IS NOT NULL
