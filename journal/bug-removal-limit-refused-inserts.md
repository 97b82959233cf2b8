# Two deliveries emptied a table despite `max_removal_percent`

**Found by** an independent tester of failovers (a model).

**A limit of 0.** A `NOT VALID` foreign key held every row without a pause, because the required number of remaining rows overflowed. It now saturates.
Test: `RemovalCountTest.limitOfZeroCountsRowsThatANewForeignKeyHolds`.

**Refused replacements (open).** A delivery deletes rows and inserts as many, and the office refuses the inserts or their parent. The relay counts the net change of the
slice, which is 0. Counting deletes alone would pause every reload with new keys. Only the office knows the result, so a fix must send it the limits, and let it roll back
and report the refusal. That changes the protocol and every apply path, and was not built for lack of time. Test: `RemovalCountTest.limitCountsRefusedInsertsAsRows`.
