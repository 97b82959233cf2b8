# An office on a slow link reconnected without end

**Found by** an independent tester of access (a model). At 32 kbit/s, a delivery of 50 KB never arrived.

**Cause.** Silence was measured in decrypted bytes, and a TLS record of 16 KiB takes 4 seconds. The office took the working connection for dead.

**Fix.** Silence ends with any byte on the TCP socket. Smaller records or a longer threshold would only move the limit to a slower link.

**Test.** `FrameSocketTest.partOfEncryptedRecordEndsSilence`. `SlowLinkTest` has the whole path, but the old code failed it only in some runs, because its probe was slow too.
