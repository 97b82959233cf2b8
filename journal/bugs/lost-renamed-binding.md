# An entry forgot a renamed table or column that was recreated

**Found by** an independent tester of the rules (a model), from reading.

**Symptom.** A column under `follow: false` was renamed, dropped and added again under its new name. Its foreign key was then followed. Declared
references and `include_columns` lost a recreated table or column in the same way.

**Cause.** A compilation stored bindings only for the names that it could resolve, so the rename was forgotten while the object was absent.

**Fix.** `NameResolver` keeps unresolved bindings, and the names of a dropped column, until the next `init`.

**Test.** `StaleNameTest.renamedKeyStaysUnfollowedAfterItsColumnIsRecreated`, `renamedTableKeepsItsEntriesAfterItIsRecreated` and
`includedNameFollowsRenameDropAndReplacement`.
