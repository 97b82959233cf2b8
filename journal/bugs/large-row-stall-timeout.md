# A row that needed more than 15 minutes was sent again without end

**Found by** an independent tester of the relay (a model), with a row of 9 MB at 64 kbit/s.

**Cause.** The stall timeout measured the time in one state, and one row is one state. A comparison whose scan took as long had the same fault.

**Fix.** Each block of a large chunk that the socket takes, and each page of an answer, restarts the timeout. An office sends an empty page for every 65,536 rows that it scans, which the protocol already allowed.

A broken connection still repeats the whole row, because a transfer resumes at a chunk.

**Test.** `SessionTimeoutTest`, on a simulated clock.
