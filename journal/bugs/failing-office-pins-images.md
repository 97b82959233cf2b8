# A failing office made its relay's disk use grow without limit

**Found by** an independent tester of the relay (a model). While a local transaction held one office's write lock, the relay deleted no replaced row version.

**Cause.** Each reconnection took over the unfinished transfer and restarted its 10 minutes. The transfer's plan pins the row versions of its horizon.

**Fix.** The timer belongs to the work and restarts only with progress: more spooled chunks, or more answers. An office that has every chunk and reports an error makes none, although each connection appends a catch-up. A fixed lifetime would have ended a long load over a link that often breaks.

**Test.** `SessionTimeoutTest.transferOfFailingOfficeEndsAfterResumeTimeout`.
