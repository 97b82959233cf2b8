-- Format argument: the name of a relation. None of these statements takes a snapshot.
SET LOCAL lock_timeout = '1s'; LOCK TABLE ONLY %s IN ACCESS SHARE MODE; SET LOCAL lock_timeout = 0
