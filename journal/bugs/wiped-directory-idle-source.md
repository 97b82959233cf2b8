# A relay with a wiped directory failed every large delivery

**Found by** an independent tester of the relay (a model). The relay stayed ready while the source was idle.

**Cause.** Only a checkpoint noticed the wipe, and an idle relay writes none. Temporary files could not be created in the missing directory.

**Fix.** A relay starts a checkpoint when its manifest is missing, which leads to the rebuild. Temporary files and log segments create their directory. A recreated directory is private to its owner, as at start-up; the rebuild had made it readable by everyone.

**Test.** `DiskFailureTest.relayRebuildsWipedDirectoryWhileSourceIsIdle`.
