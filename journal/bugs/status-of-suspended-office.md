# `status` showed a suspended office as disconnected, and a lost token as revoked

**Found by** an independent tester of recovery (a model).

**Symptom.** A running office that its suspension had emptied was `disconnected` with its former row count, and `wait` skipped it. An office whose token a restore had lost
was `revoked`, and did not count among those with lost changes.

**Cause.** Relays published no suspended session, because the id may be another branch's. `status` looked for tokens only in the source.

**Fix.** A suspended session is published unless its id has an unsuspended token, and the office has the state `suspended`. While relays report lost tokens, an office
that one of them has authenticated since the restore counts as having a token, until it is revoked.

The parked count of an office in `foreign history` is right, but it can send its list only once it is admitted. `parked list` names that list as outdated.

**Tests.** `TokenStatusTest`.
