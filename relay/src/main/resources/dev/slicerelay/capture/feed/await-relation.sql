-- Format argument: the access target of a relation. None of these statements takes a snapshot.
SET LOCAL lock_timeout = '1s'; LOCK TABLE %s IN ACCESS SHARE MODE; SET LOCAL lock_timeout = 0
