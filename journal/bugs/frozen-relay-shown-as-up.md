# `status` showed a frozen relay as ready for 90 seconds

**Found by** a reviewer (a model).

**Cause.** PostgreSQL hides a backend's activity from other roles, which includes the default `role` of its own login role. `status` then goes by the relay's row, and
allowed it an age of 90 seconds, although relays write it every 10.

**Fix.** It allows 20 seconds. An advisory lock as a heartbeat would be visible to every role at once, but could remain in a pooler's session.

**Test.** `StatePublisherTest.frozenRelayWhoseActivityIsHiddenIsDownOnceItMissesItsUpdates`.
