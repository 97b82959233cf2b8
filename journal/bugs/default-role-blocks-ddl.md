# A relay with a default role never yielded to DDL

**Found by** an independent tester of the client record (a model). With `ALTER ROLE relay SET role = app`, an `ALTER TABLE` waited for a whole copy, and the application's writes behind it.

**Cause.** The watchdog signalled the reader as `app`, but processes belong to the login role, of which `app` is no member.

**Fix.** The watchdog returns to the login role, which may always signal its own processes. It reads only catalogs, so it needs no privilege of `app`. `plan` and `verify` use the same watchdog.

**Test.** `LockWatchdogTest`, for an inheriting role, one that does not inherit, and a superuser.
