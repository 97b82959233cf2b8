# The `init` of a move refused the output of `rules show`

**Found by** an independent tester of the rules (a model), who ran the manual's blue/green move after migrations that need no `init`. Step 3 exited 2 while the writers were stopped.

**Cause.** `init` resolved every name again. The text alone was ambiguous after a second foreign key, and named a dropped excluded column.

**Fix.** If that fails in an upgrade or a move, and the file repeats the installed rules, `init` keeps them with their bindings. Writing `via` into the shown text would have fixed one case only.

**Test.** `InstallerTest.migrationAcceptsShownRulesThatNeedTheirBindings`.
