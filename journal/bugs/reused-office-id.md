# A reused office id served the old token

**Found by** the manual, which listed it as a limit. If a closed branch's id returned within a day, its token received the new branch's slice.

**Cause.** The day of grace exists so that a deletion by mistake can be undone. Nothing told that from a new branch.

**First fix.** A relay recorded the hash of the deleted row with the absence. That missed a replacement that no relay saw as two steps. An independent
tester (a model) also showed that the hash covered only captured columns, which is just the key if no rule reaches the table. And it suspended every
token after a reload that changed a timestamp.

**Fix.** The journal has whole rows, and tells a deletion from an update. So the source compares them (`create-office-tracking.sql`), before a relay
commits the batch or discards the journal for a rebuild. The relay then reads the tokens and ends the affected sessions, so no row of the new branch
arrives first. A token stores the snapshot of its creation, which exempts one that was made for the new row.

Independent testers of recovery and of the client record (models) found three more false suspensions by the first fix: after a reload with a new timestamp, an
added column, and a restore that lost the branch. The comparison by column ends them. They also showed that a suspension emptied an office despite
`max_removal_percent`. A replaced row may be the same office, so with any limit its sessions now receive nothing instead.

Rejected: a second trigger on the offices table, which would write shared rows in users' transactions, and need its own handling of swaps and restores.

**Cost.** One round trip and a write at the source for each batch that changes the offices table. The source searches the records of a catalog change
or a rebuild once more. Neither was measured. A job that deletes an office's row and inserts it with another value suspends that office.

[Further cases](omitted-office-keeps-token.md) were found later.

**What remains.** An `UPDATE`, or a truncate and reload, that turns one branch's row into a new branch's has the same records as one that renames the
branch, and must not stop deliveries. A replacement whose records were lost, as under a disabled trigger, counts as an update too.

**Test.** `OfficeIdReuseTest` and `OfficeClosureTest.tokenOutlivesOnlyDeletionOfRowThatReturnsUnchanged`.
