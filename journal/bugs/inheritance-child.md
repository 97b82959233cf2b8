# An inheritance child of a replicated table stopped an office

**Found by** an independent review of the promises (a model), as a documented exception.

**Symptom.** Each delivery failed while a local table inherited from a replicated one.

**Cause.** The office's statements included the child's rows, which an audit would have deleted, so it refused to run them.

**Fix.** Queries, updates and deletes name a table with `ONLY`, unless it is partitioned. That was not enough: DDL always reaches the children, and
in a test a dropped column and a change of type destroyed their values. So a migration first detaches the children of the tables that it changes.
Afterwards it renames, adds and retypes their columns, and attaches them again. A child that would lose a value stays detached, with a warning.

**Test.** `InheritanceChildTest`.
