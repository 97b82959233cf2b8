# Migrations mishandled inheritance children

**Found by** an independent reviewer of the fixes (a model).

**Symptom.** A parent that was no longer replicated stopped the office. A replicated child had its columns swapped twice. A provisional
type, or `integer` to `numeric(8,2)`, detached a local child needlessly.

**Cause.** The removed parent was dropped while its child was detached. A child's columns were migrated even if it had its own migration.
The constraint that marks a provisional type was inheritable, so the detached child lacked it.

**Fix.** The children of a removed table stay attached, and a replicated child is only attached again. The mark is `NO INHERIT`, and the
deferred conversion detaches children as a migration does.

**Test.** The last four tests of `InheritanceChildTest`.
