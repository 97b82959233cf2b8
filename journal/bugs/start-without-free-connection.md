# A relay exited if the source had no free connection at its start

**Found by** an independent tester of the core (a model).

**Cause.** The start-up retried only connection exceptions and shutdowns, and "too many connections" has another SQLSTATE class.

**Fix.** It also retries class 53, insufficient resources.

**Test.** `ConnectionLimitTest`.
