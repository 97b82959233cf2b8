SELECT slicerelay.drop_trigger(root, ?) FROM to_regclass(?) root WHERE root IS NOT NULL
