# An office never read its token for a new certificate

**Found by** an independent tester of access (a model). After `certificate retire --force`, a running office kept its old pin although its file had a new token.

**Cause.** It read the file again only after a rejection, which needs a completed handshake.

**Fix.** When no relay can be reached and the file pins another certificate, the office tries that one. It changes tokens only if a relay has that
certificate, so an outdated file cannot replace a good token during a network outage.

**Test.** `TokenFileTest.officeReadsTokenForNewCertificate`.
