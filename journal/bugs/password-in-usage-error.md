# A fix for exposed secrets exposed others

**Found by** an independent tester of offices (a model), who reviewed [that fix](mistyped-secrets.md). An error repeated `-source=URL`, `SLICERELAY_SOURCE=URL` and a URL whose user has an `@`, with the password.

**Cause.** The new pattern required `USER:PASSWORD@` at the start of the argument, whereas the old one had matched a URL anywhere.

**Fix.** The pattern also matches a colon and a later `@` after any scheme.

**Test.** `MainTest.reportsTheCauseWithoutAStackTraceOrSecret`.
