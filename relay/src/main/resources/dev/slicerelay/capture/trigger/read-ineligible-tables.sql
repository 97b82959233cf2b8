SELECT relation::regclass::text FROM slicerelay.statement_table WHERE NOT slicerelay.needs_statement_triggers(relation)
