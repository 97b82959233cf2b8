SELECT slicerelay.drop_triggers(root, ?, 1) FROM to_regclass(?) root WHERE root IS NOT NULL
