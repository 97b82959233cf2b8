# An upgrade bound a predicate to a reused enum label

**Found by** an independent tester of upgrades (a model).

**Symptom.** Under 0.2.0, `status <> 'private'` had followed a rename, and a new label took the old name. The `init` of the upgrade, with the unchanged file, sent the withheld rows.

**Cause.** The check for former names needs the predicate's text, which bindings of 0.2.0 lack.

**Fix.** An upgrade or move that repeats the installed file keeps the installed rules whenever that file has a former name. A file that is edited in the same step is still
bound by its current names, so the changelog asks for the unchanged file.

**Test.** `InstallerTest.upgradeKeepsARenamedLabelWhoseNameWasReused`, which failed without the fix.
