# An office that was killed during a long statement refused to restart

**Found by** an independent tester of offices (a model). It exited with "another office process is using the database".

**Cause.** PostgreSQL notices a closed connection only between statements, so the old backend kept the office's advisory lock.

**Fix.** The session sets `client_connection_check_interval` to one second, where the server supports it.

**Test.** `OfficeRestartTest`.
