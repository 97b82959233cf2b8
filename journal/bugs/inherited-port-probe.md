# A test sometimes could not bind the port that it had just allocated

**Found by** a fixer (a model). `OfficeEnvironmentTest` failed once with "Address already in use".

**Cause.** `Ports` probed a port with a listening socket. A child process that another thread starts at that moment has the descriptor until its `exec`, so the
socket kept listening after `close`. Beside a loop that starts processes, 206 of 71,493 binds failed.

**Fix.** The probe binds with `SO_REUSEADDR` and does not listen. None of 88,053 binds then failed.

**Test.** `PortsTest`.
