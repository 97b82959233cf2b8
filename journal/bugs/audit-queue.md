# A hand edit could wait half an hour for its audit

**Found by** the developer of the write monitor (a model), by calculation.

**Symptom.** If 500 large offices all write local columns, each requests audits, and the relay starts one every 4 s. It took whichever office asked
at that moment, so the wait had no bound.

**Fix.** A request gets a start time when it is first made. Requests that follow an audit with no difference have their own queue, so they do not
delay an office that is edited once. A queue of more than a minute takes a whole core, not a fifth. Rejected: picking the longest waiter at each start,
which leaves the budget unused until that office's session next runs.

**Cost and limit.** In such a fleet, the relay spends up to one core for each queue, and each office is audited more often. An edit at an office that
also writes local columns can still wait about ten minutes, by the same calculation. A shorter wait would take the cores of deliveries.

**Test.** `AuditBudgetTest`.
