# `parked list` was empty after `wait`

**Found by** `RefusedRowsTest.bulkRefusalDoesNotBlockUnrelatedRows`, twice: after `wait`, `parked list` had 0 of 300,000 parked rows.

**Cause.** An office sends a long list page by page, between deliveries and retries, and pauses 15 s between two lists of that size. `wait` waited 10 s for the list and then reported success. `parked list` printed "No rows are parked" from the previous list, although the source had the office's count.

**Fix.** `wait` waits for the list until its own timeout. While refusals continue, the list's length may never equal the count, so the second list that is stored after the acknowledgement also ends the wait: it began after that acknowledgement. `parked list` compares each list with the reported count, and names the offices for which they differ.

**Tests.** The one above, unchanged, and `StatePublisherTest.waitIncludesASlowExceptionList` and `waitEndsWhileExceptionsKeepChanging`.
