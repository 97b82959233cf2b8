# Client keys that `psql` accepts were refused

**Found by** an independent tester of access (a model): PKCS #1 and P-256 files as `sslkey`, and the default `~/.postgresql/postgresql.key`.

**Cause.** From a PEM file, the JDBC driver reads only an unencrypted RSA key in PKCS #8. Its default file is `postgresql.pk8`.

**Fix.** For PEM files, slicerelay's socket factory reads the key with Bouncy Castle, which relays already used. The driver's check of the file's permissions still applies. An embedded office gains that dependency, and loads it only for such a key.

**Test.** `ClientCertificateTest`.
