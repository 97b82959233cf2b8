# A referenced value could not pass to another row

**Found by** an independent tester of references (a model). Its fixer (a model) found the wrong values by reading.

**Symptom.** An office's own tables have a foreign key to a unique column that cannot be deferred. Rows that swapped the values, or took one from a
deleted row, stayed retained. Under `ON UPDATE CASCADE`, a PostgreSQL office could instead give a child another value, or NULL, with no exception.

**Cause.** A joint write had only final values, so a swap conflicted. Where it did not conflict, the action of the row that released the value
reached the children of the row that took it. A row could also get a temporary value after the same group had given it a child.

**Fix.** `ReferenceTransfer` makes two joint writes: the rows and their replicated descendants move to temporary values, and then to the final
ones. A row that can have no temporary value, because it is in its key, is deleted and inserted if its table has no trigger or rule.
No joint write passes on the value of an update directly, and children are checked again before a temporary value. A random test then showed two
orders that mattered: SQLite must detach grandchildren first, and one PostgreSQL statement must release a unique value before it is taken.

Rejected: dropping the foreign key for the transaction, which blocks readers and scans the child table, and disabling its triggers, which needs a superuser.

**Cost.** Each descendant is written twice, and held in memory. The changes stay retained if the descendants exceed a sixteenth of the heap.

**Local columns** at first prevented that delete too. Their values now pass through `_slicerelay_local_value`, and the swap is undone unless the row has no entry
there before and after it.

**Open.** The swap stays retained if that table has a trigger or rule, which would take the row for removed and could delete local data, or a local column whose
default varies, which the insert would evaluate.

**Test.** `ReferenceTransferTest`, whose `swapsValuesThatAreTheKeyOfAChildWithATrigger` is expected to fail.
