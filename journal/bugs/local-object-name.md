# A local view, index or type with a new table's name stopped an office

**Found by** an independent tester of migrations (a model).

**Symptom.** Each delivery failed with "already exists".

**Cause.** The rename to `NAME_local` covered only tables in SQLite and relations in PostgreSQL, and did not run at the first delivery.

**Fix.** It covers every object in the namespace of tables, at any delivery. SQLite cannot rename an index or a view. The office edits the stored
definition of an index. A view is replaced by an empty table while that is renamed, so that other views and triggers follow it: had it only been
created again, they would silently read the replicated table.

**Test.** `LocalNameTest`.
