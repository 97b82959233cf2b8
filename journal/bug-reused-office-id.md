# A reused office id served the old token

**Found by** the manual, which listed it as a limit. If a closed branch's id returned within a day, its token received the new branch's slice.

**Cause.** The day of grace exists so that a deletion by mistake can be undone. Nothing told that from a new branch.

**Fix.** A relay records the hash of the deleted row with the absence. The tokens continue only if the row that returns has the same hash. Otherwise, or if the relay did not see the deleted row, they are suspended until `token reinstate`. The office is already empty at that time, so the suspension removes nothing.

**What remains.** A deletion and an insertion that no relay sees apart equal an update of the row, and an update must not suspend an office. The journal cannot tell them apart either once it has expired. An independent tester (a model) also showed that the hash covers only the columns that relays capture, which is just the key if no rule reaches the table. The README lists this.

**Test.** `OfficeClosureTest.tokenOutlivesOnlyDeletionOfRowThatReturnsUnchanged`.
