SELECT format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE NOWAIT', unnest(?::oid[])::regclass)
