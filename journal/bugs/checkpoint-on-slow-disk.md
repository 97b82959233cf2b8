# A relay's checkpoint failed on a slow disk

**Found by** the measurements in [membership-bitmaps.md](../membership-bitmaps.md).

**Cause.** The writer copies each page before it changes one that the checkpoint has yet to save. Beyond an eighth of the heap, it cancelled the
checkpoint, so under steady load none might complete.

**Fix.** Further copies go to a temporary file. It is never synced, so the writer waits only if the kernel's cache is full.

Rejected: blocking the writer until the checkpoint has caught up, which stops deliveries. Native memory, which could double the store's size.

**Cost.** Temporary disk space, at most the size of the checkpoint's pages.

**Test.** `PageSnapshotTest.spillsCopiesThatExceedItsMemory`.
