# No dry run after restoring a dump of 0.1.0

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `accept-history --dry-run` asked for `init`, which asked for `accept-history`.

**Cause.** `init` migrated the restored schema, and refused its origin before it had replaced the bindings of version 1, which only `init` can compile.

**Fix.** It stores the rules before that refusal if the bindings have version 1. No horizon follows until `accept-history`, so offices receive nothing.

**Test.** `UpgradeTest.dryRunListsRowsLostByDumpOfFirstRelease`.
