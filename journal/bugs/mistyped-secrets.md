# Mistyped arguments exposed secrets

**Found by** an independent tester of access (a model). `&password=` in place of `?password=` became part of the database's name, which errors print. A
token given as `--token-file` and the password of a misspelled `--proxy` were printed, and `--database 'host=… password=…'` created a file of that name.

**Cause.** Only usage errors were redacted, by a pattern for PostgreSQL URLs and tokens.

**Fix.** One class, `Secrets`, recognizes a token, a password parameter and `USER:PASSWORD@`. Each error of a command hides such an argument as a
whole. A path that looks like one is refused unless the file exists, and so is a URL with a password parameter in the wrong position.

**Tests.** `MainTest`, `PostgresUrlTest` and `MistypedSettingTest`.
