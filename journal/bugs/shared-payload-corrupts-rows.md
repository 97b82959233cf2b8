# A large row for several offices was corrupted

**Found by** an independent tester (a model), who reviewed the [fix for slow offices](slow-offices-hold-large-rows.md). Offices committed a row of 8 MB with wrong blocks, with no fault injected.

**Cause.** Links on several threads read one temporary file. I had assumed that its reads were positional, but they seek first. A block from another offset has a valid checksum.

**Fix.** Reads of a shared file are synchronized.

**Test.** `PayloadFilesTest.concurrentReadersGetTheirOwnBlocks`.
