# Forced row security stopped an office

**Found by** an independent tester of local data (a model).

**Symptom.** Every delivery to the table failed with `query would be affected by row-level security policy`, even if a policy allowed every
row.

**Cause.** The office sets `row_security = off`, because a policy that hid a row from a reference check or a comparison would lose or keep
data silently.

**Fix.** `RowSecurity` turns the setting on while the catalog proves that the policies of the replicated tables and their neighbours accept
every row. Each transaction checks that again after its writes. Under any other policy the office still fails, because it cannot see its
rows. Suspending `FORCE` in each delivery was rejected: it blocks all readers.

**Test.** `RowSecurityTest`.
