# A rotation overwrote a newly installed token

**Found by** an independent tester of access (a model). An operator installed a new token at a running office, and rotated the certificate.
The file then had the old secret again, so revoking the old token locked the office out.

**Cause.** The office replaced the file with a token derived from the one in memory, whatever the file held.

**Fix.** It replaces only a file that is missing or holds its own token. Otherwise the rotation stays pending, and the office reads the file
when its token is revoked. Changing to the file's token at once was rejected: a configuration tool that restores an outdated file would stop a working office.

A relay offers a token once for each connection, so a failed write was never repeated. The office now retries it every 10 seconds.

**Tests.** `TokenFileTest.rotationKeepsNewlyInstalledToken` and `rotationContinuesOnceTheFileCanBeReplaced`.
