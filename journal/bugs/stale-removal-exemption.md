# A `resume` permitted later removals too

An independent tester of the operator's tools (a model) paused an office with a faulty DELETE, stopped it, put the rows back, ran `resume`, and
deleted them again. The office returned and lost all 100 rows under a limit of 20%.

`resume` exempted the delivery from the office's position, whatever its target.

`resume` now stores the next horizon (`office_pause.resume_horizon`). An exempt delivery is still checked from the slice at that horizon to its
target, and a report about a later target pauses the office again. If the relay cannot count the slice at that horizon, because its log has
expired or the table has a newer key, it pauses again, and the next `resume` succeeds. An exemption that expires with time was rejected: it would
let a quick second mistake through, and could expire during a long comparison.

An independent tester of recovery (a model) found two gaps. With no relay running, the next horizon also had the later removal. `resume` now appends that
horizon itself, and permits only the latest one if capture is blocked. And the removal of a whole table was always exempt, because a relay does not keep its
horizon. `resume` now stores the limited tables that offices still receive, and their removal is checked.

Reading found that the exemption also named a horizon without its epoch. An office that was paused at a horizon of a lost history was exempt again
when the restored source reached that number. `office_pause.exempt_epoch` now completes the position.

Tests: `RemovalLimitTest.resumeDoesNotPermitALaterRemoval` and the two after it, `PauseStoreTest.exemptionAppliesToOneEpoch`.
