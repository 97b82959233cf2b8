# Forced row security stops an office

**Found by** an independent tester of local data (a model).

**Symptom.** Every delivery to the table fails with `query would be affected by row-level security policy`, even if the policy allows every
row.

**Cause.** The office sets `row_security = off`, because a policy that hid a row from a reference check or a comparison would lose or keep
data silently.

**Open.** No fix was attempted. It has to prove that no policy hides a row. `BYPASSRLS` for the office's role avoids the failure.

**Test.** In `ColumnDependentsTest`: `forcedRowSecurityThatAllowsEveryRowStopsNoDelivery`.
