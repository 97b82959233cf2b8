# A temporary inheritance child stopped an office's migration

**Found by** an independent reviewer (a model), by reading; a test confirmed it.

**Symptom.** While an application's temporary table inherited from a replicated one, each migration of that table failed with "cannot alter
temporary tables of other sessions".

**Cause.** The office detached every child, even for a change that reaches none.

**Fix.** Temporary children stay attached.

**Open.** PostgreSQL applies a change of columns to every child, and lets no other session alter or detach a temporary one. Such a migration
fails until the child is dropped or its session ends. Ending that session would lose the application's data.

**Tests.** In `InheritanceChildTest`: `temporaryChildOfAnotherSessionDoesNotPreventARename`, and the expected failure
`addsAColumnBesideATemporaryChildOfAnotherSession`.
