# A resumed transfer escaped `max_removal_percent`

An independent tester of relays (a model) stopped an office while 5,000 inserts were sent to it, moved all its rows away, and started it again.
The office lost its 3,000 rows under a limit of 20%.

The gate summed deletes minus inserts over the transfer's plans. A resumed transfer omits the inserts of rows that have since left, and sends no
delete for them, so 5,000 inserts that the office never got offset the 3,000 deletes.

`Transfer.countNetRemovals` now adds the omitted inserts. The gate checks only the final target of a resumed transfer, so it no longer pauses for
a removal that the appended catch-up undoes. Discarding such transfers when a limit is set would also have worked, but would end resumption
for exactly the large tables that have limits.

Reading found the same mistake once more: if a plan's target had left the 45-second window, the remaining rows were counted at the head. The gate
now subtracts the gains since the target, from the membership log. No test covers that branch.

Test: `TransferTest.netRemovalsOfResumedTransferExcludeOmittedInserts`.
