# After `resume`, an office applied a removal that had been undone

**Found by** an independent tester of operations (a model). An office was down from before a mistaken `DELETE` until after the resume. Its next delivery deleted all 10,000 rows and inserted them again, and a local trigger deleted local notes.

**Cause.** The relay kept the transfer of the broken connection, and took it for current because the new connection followed the resume. An appended catch-up restores the rows, but does not cancel the deletes.

**Fix.** A transfer whose first plan precedes the office's last resume is discarded.

**Test.** `PauseTest.officeThatReturnsAfterResumeNeverSeesUndoneRemoval`.
