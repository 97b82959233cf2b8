SELECT slicerelay.create_trigger(root, ?) FROM to_regclass(?) root WHERE root IS NOT NULL
