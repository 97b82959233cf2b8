# A delivery in a proxy's buffer started again after 15 minutes

**Found by** an independent tester of offices (a model), with HAProxy and `--max-rate 32kbit`.

**Cause.** The proxy took the whole delivery at once, so the relay saw no progress, and discarded the transfer at the stall timeout.

**Fix.** The timeout ends the connection but keeps the transfer, which resumes at the office's last chunk. The [resume timer](failing-office-pins-images.md) ends one that really makes no progress.

**Test.** `SessionTimeoutTest.transferInBufferOfProxyResumesAfterStallTimeout`.
