# `token create --all` kept files with which no office could connect

**Found by** an independent tester of the operator's tools (a model). After `certificate retire --force`, it wrote no token and exited 0.

**Cause.** It took a file for valid if its secret was, whatever certificate it pinned.

**Fix.** It also replaces a file whose certificate the source no longer has.

**Test.** `TokenFileTest.officeReadsTokenForNewCertificate`.
