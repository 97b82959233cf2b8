# A job that dropped and added a foreign key restarted every transfer

**Found by** an independent tester of the client record (a model). An office whose load took longer than the job's period never completed it.

**Cause.** `DroppedKeyGuard` expressed its wait as a pause of all offices, and a pause discards the transfer in progress.

**Fix.** The wait is a state of its own, which only keeps transfers from beginning. One that has begun reads the immutable rows of an earlier horizon, so
it cannot have a parent that the dropped key has brought.

That still discarded a transfer that was resumed after a break. The relay now keeps the ranges of withheld horizons, and refuses only a plan that ends in one. A resumed
transfer sends the rest of its plan, for which the head only omits rows, and its catch-up waits. It starts again only if the wait begins while that catch-up is being planned.

**Tests.** `DroppedKeyTransferTest`.
