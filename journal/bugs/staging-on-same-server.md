# A staging copy showed the original's relay as its own

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** In a copy on the original's server, `status` showed the original's relay as ready and the copy's office as duplicated. `wait` never succeeded.

**Cause.** The copy had the original's published state, whose process id was alive in `pg_stat_activity`, in another database.

**Fix.** A relay is up only if its backend is in the current database, which also covers a move within one server. `--new-installation` deletes the published state.

**Test.** `StagingCopyTest`.
