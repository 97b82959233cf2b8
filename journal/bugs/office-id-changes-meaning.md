# Tokens got another branch's slice after a migration of the offices table

**Found by** independent testers of the rules (the key) and of the core (the enum), both models.

**Symptom.** After the offices table got a surrogate key, or an enum label that is an office id was renamed, a token's office was emptied or
received another branch's rows.

**Cause.** A token stores its office's id as text, and the compiler took the current key without comparing it with the previous one.

**Fix.** The bindings record the id column, its type and its labels. After a change of one, `OfficeIdGuard` reads each row's previous and current id,
and refuses the catalog, at `init` too, unless every valid token still has its row. It demands that row as proof, because a table that is rewritten
after the snapshot looks empty. If the previous column is gone there is no proof, and `init` is accepted as one only for a column of the same name that
has every token's id. The refusal lasts for 5 seconds after a revocation, which relays learn of by polling. Delivery also pauses if the foreign key of an
`office_column` moves to another column of the offices table.

Rejected: keeping the old column as the id, because the migration converts the `office_column` values. Mapping old ids to new ones, because an id would
then differ from its row's key in every command, and could collide with another row's.

**Cost.** All deliveries pause until the change is undone or the tokens are revoked. A key that is replaced by equal values needs `init` if its old column
is dropped before a relay has seen the new key.

**Test.** `OfficeIdGuardTest`, `OfficeIdentityTest.movedKeyPausesUntilTokenIsRevoked` and `StaleNameTest.pausesWhenOfficeColumnReferencesAnotherColumn`.
