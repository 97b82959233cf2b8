# Journal

Each entry records one decision or investigation: the problem, the options with their measurements, and what failed.
Its figures describe the code of that time. The [manual](../README.md#manual) describes the present product, and
[performance.md](../docs/performance.md) has the current figures.
[guarantees.md](../docs/guarantees.md) defines the promises P1 to P6.

## Source and capture

- [Measurements that the design started from](starting-measurements.md)
- [Capture format: row images or keys](capture-format.md)
- [Horizons, catalog states and batch reads](capture-horizons.md)
- [One round trip for a horizon, and large batches](feed-pipelining.md)
- [One history after a failover of the source](source-failover.md)
- [Lost and pinned journal records](journal-integrity.md)
- [The cost of a transaction that stays open](open-transaction.md)
- [Locking a table for a trigger change](trigger-lock.md)
- [Hiding secrets from pg_read_all_data](source-secrets.md)
- [Credentials through restores and closures](credential-history.md)
- [Sharing the source with its other users](source-coexistence.md)
- [Compiling rules so that they equal PostgreSQL](rules-compiler.md)
- [Definition changes without a rebuild](definition-changes.md)
- [Changing the key graph from stored rows](incremental-key-graph.md)
- [Names, swaps and records in doubt](names.md)
- [Catalog changes without a copy](catalog-decisions.md)

## Relay

- [Speed of the store and the closure](store.md)
- [A parallel build and closure](parallel-closure.md)
- [A relay's backlog: read ahead, and keep every horizon](journal-backlog.md)
- [A relay's memory](relay-memory.md)
- [A ledger with no state per office](ledger.md)
- [The membership log as bitmaps](membership-bitmaps.md)
- [One scan for a comparison](reconciliation.md)
- [Publishing relay and office state](published-state.md)
- [An office's lag and state](office-lag.md)

## Delivery

- [The cost of a live delivery](live-deliveries.md)
- [Whole rows or changed columns](update-format.md)
- [Shared chunks of referenced parents](shared-parents.md)
- [A move costs its rows once](shared-moves.md)
- [Applying a delivery as it arrives, or spooling it first](streaming-apply.md)
- [Rows of many megabytes](large-rows.md)
- [When an office changes relay](failover.md)
- [TLS: the cipher suite for offices without the C2 compiler](tls.md)

## Office

- [Applying deliveries, and isolating refused rows](office-apply.md)
- [Saving the local values of removed rows](local-values.md)
- [Local triggers that write replicated values](trigger-guards.md)
- [Unique values that move, and retries of many conflicts](unique-conflicts.md)
- [Numeric, money and other types at offices](value-types.md)
- [SQLite's deferred check on a self-reference](sqlite-self-references.md)
- [Making the SQLite office fast](office-speed.md)
- [Large deliveries at SQLite offices](large-deliveries.md)
- [What remains in a gaining office](gainer-profile.md)
- [Apply strategies, turns, and an office's other costs](apply-strategies.md)
- [Offices in use: local writes and restarts without audits](offices-in-use.md)
- [The page size of a SQLite office](page-size.md)
- [Making the PostgreSQL office fast](postgres-office.md)
- [Class data sharing for offices and commands](jvm-start-up.md)

## Benchmarks

- [Benchmark harness](benchmark-harness.md)
- [12,000 single-row transactions a second](single-row-load.md)
- [Baseline](baseline.md)
- [Following the bottleneck on 1,500 offices](fleet.md)
- [The order of large transfers, and where they continue](transfer-order.md)
- [A move's stages at the relay](relay-stages.md)
- [Where a move's time goes](move-stages.md)
- [Not sending an unchanged large value](unchanged-values.md)
- [400 million rows on one machine](full-data.md)
- [The comparison with logical replication](peer.md)
- [Set-up and maintenance operations](breadth.md)

## Tests and reviews

- [Merging sorted changes into SQLite's b-trees](btree-merge.md)
- [Deliveries as page merges](page-merge.md)
- [Fewer passes in a page merge](merge-passes.md)
- [Checkpoints on a shared machine](shared-checkpoints.md)
- [Appending to SQLite's WAL from Java, and checkpointing it](wal-append.md)
- [Protecting an office's database, and testing its durability](office-files.md)
- [The deterministic simulation](simulation.md)
- [The simulation runs the production feed and apply](simulation-production-code.md)
- [How the fault test knows the right answer](fault-test.md)
- [Soaks](soak.md)
- [Independent audit of the promises](promise-audit.md)
- [Schema changes within a session, and their cost at an office](schema-in-session.md)
- [Refusals inside a migration](migration-refusals.md)
- [Fuzz test of schema and rule changes](migration-fuzz.md)
- [Pauses, removal limits and the dry run](operator-controls.md)
- [Declared references and citext keys](declared-references.md)
- [Checking citext keys at the office](citext-orphans.md)
- [Time windows](time-windows.md)
- [Tables without a key](keyless-tables.md)
- [Deep recursion in plan and verify](deep-recursion.md)
- [Audit of assumptions](audit-of-assumptions.md)
- [Audit of the manual's caveats](manual-audit.md)
- [Design review](design-review.md)
- [Pending definitions](pending-definitions.md)
- [The test suite's CPU time](test-time.md)
- [Enums and extension types at PostgreSQL offices](office-types.md)
- [When an office was last current](freshness.md)
- [The upgrade from 0.1.0, and a review against SQLite](upgrade-and-sqlite-review.md)
- [Slicing two applications' schemas from the manual](application-schemas.md)
- [Partitions that another role owns](other-roles-partitions.md)
- [Measuring the release against 0a2237c](release-measurements.md)

## Bugs

- [Limits that remain, and why](forced-limits.md)
- [The fault test met a damaged file of saved pauses](fault-test-damaged-pauses.md)
- [An acceptance under a fast clock also accepted later losses](bug-acceptance-under-fast-clock.md)
- [An added enum column with a default stopped PostgreSQL offices](bug-added-enum-column-default.md)
- [One row overwrote another after a key got a new collation](bug-altered-key-collation.md)
- [A hand edit could wait half an hour for its audit](bug-audit-queue.md)
- [The documented `.backup` never ended at a busy office](bug-backup-never-ends.md)
- [The blue/green move approved a withheld table, and blocked writers](bug-blue-green-move.md)
- [A delivery in a proxy's buffer started again after 15 minutes](bug-buffered-transfer.md)
- [A delivery cascaded into local tables](bug-cascading-delivery.md)
- [An application's checkpoint deadlocked with an audit](bug-checkpoint-deadlock.md)
- [A change of case emptied an office with a citext id](bug-citext-office-id-case.md)
- [A restore with `--clean` removed a table from the offices](bug-clean-restore-empties-offices.md)
- [Client keys that `psql` accepts were refused](bug-client-key-formats.md)
- [`token create --all` kept files with which no office could connect](bug-create-all-keeps-retired-pin.md)
- [One invalid invoice kept the valid ones parked](bug-deferred-trigger.md)
- [Deleted journal records were skipped](bug-deleted-journal-records.md)
- [A dropped column showed its default in SQLite](bug-dropped-column-default.md)
- [`accept-history --dry-run` omitted lost columns and tables](bug-dry-run-omits-schema.md)
- [`init` sent an excluded table after a swap](bug-excluded-table-after-swap.md)
- [A swap under an exclusion constraint stayed parked](bug-exclusion-cycle.md)
- [`explain` called a row current at an office that lacked its new column](bug-explain-added-column.md)
- [A failed lookup of a parent stopped a PostgreSQL office](bug-failed-reference-lookup.md)
- [A failing office made its relay's disk use grow without limit](bug-failing-office-pins-images.md)
- [No audit repaired a number that was written back as text](bug-float-text-edit.md)
- [An unchanged freshness time hid a hand edit](bug-freshness-hides-edit.md)
- [Tables and columns were mistaken for others after a restore or move](bug-identity-across-histories.md)
- [An omitted column was sent under an included name](bug-included-name-reveals-column.md)
- [A change of the key lost local values, or gave them to other rows](bug-key-change-row-identity.md)
- [A key's type in an inaccessible schema stopped all deliveries](bug-key-type-privilege.md)
- [A migration cleared the local values of a table without a key](bug-keyless-local-values.md)
- [A row that needed more than 15 minutes was sent again without end](bug-large-row-stall-timeout.md)
- [`ledger` listed keys that the office never had](bug-ledger-foreign-history.md)
- [A listener's checked exception reached the office](bug-listener-checked-exception.md)
- [An application's collation stopped migrations in SQLite](bug-local-collation-stops-migration.md)
- [A source column with the name of a local one stopped the office](bug-local-column-name.md)
- [A local object that prevented a change of type stopped the office](bug-local-object-stops-retype.md)
- [A replicated table with the name of a local one stopped the office](bug-local-table-name.md)
- [An open local transaction failed every retry](bug-locked-retained-row.md)
- [A listener missed a delivery whose commit response was lost](bug-lost-commit-response.md)
- [An entry forgot a renamed table or column that was recreated](bug-lost-renamed-binding.md)
- [A copy of thousands of partitions filled the source's lock table](bug-many-partitions-lock-table.md)
- [A migration deadlocked with a local writer at each attempt](bug-migration-deadlock-livelock.md)
- [A migration deadlocked with a local writer](bug-migration-deadlocks-writer.md)
- [A migration in SQLite skipped a local cascade](bug-migration-skips-local-cascade.md)
- [Mistyped arguments exposed secrets](bug-mistyped-secrets.md)
- [`money` was wrong after a change of `lc_monetary`](bug-money-after-locale-change.md)
- [A new column arrived without the table that it references](bug-new-reference-without-parent.md)
- [An office never read its token for a new certificate](bug-new-token-file-ignored.md)
- [Tokens got another branch's slice after a migration of the offices table](bug-office-id-changes-meaning.md)
- [A fix for exposed secrets exposed others](bug-password-in-usage-error.md)
- [Returning rows got each other's local row numbers](bug-permuted-local-rowid.md)
- [A column that returned with another type kept its old one](bug-readded-column-type.md)
- [A recreated enum stopped all deliveries](bug-recreated-enum-stalls-relay.md)
- [Rows that waited only for each other were never applied](bug-reference-cycles.md)
- [`max_removal_percent` does not count rows that a new foreign key holds](bug-removal-limit-held-rows.md)
- [A migration escaped `max_removal_percent`](bug-removal-limit-migration.md)
- [A resumed transfer escaped `max_removal_percent`](bug-removal-limit-resume.md)
- [A view that uses an application's module did not follow a rename](bug-rename-skips-extension-view.md)
- [A predicate forgot a renamed label when its column became text](bug-renamed-label-retyped-column.md)
- [Repeated DDL kept a change pending without end](bug-repeated-ddl-starves-pending-change.md)
- [A repointed foreign key sent another office's rows](bug-repointed-foreign-key-leak.md)
- [A restart after `accept-history` stopped capture for good](bug-restart-after-accept-history.md)
- [An office that was killed during a long statement refused to restart](bug-restart-while-backend-lives.md)
- [A restore of the source ended a pause](bug-restore-ends-pause.md)
- [A restore left the source without a certificate](bug-restore-of-retired-certificate.md)
- [A saved local reference was not restored](bug-restore-precedes-local-parent.md)
- [A running relay made `pg_restore` fail](bug-restore-trigger-conflict.md)
- [`resume` sent the rows of withdrawn rules](bug-resume-before-withdrawal.md)
- [After `resume`, an office applied a removal that had been undone](bug-resume-replays-undone-removal.md)
- [A shorter type truncated the value of a retained row](bug-retained-value-truncated.md)
- [A reused office id served the old token](bug-reused-office-id.md)
- [A token could not be revoked after a restore had lost its branch](bug-revocation-of-lost-branch.md)
- [A schema with the name of the office's role hid the office's enums](bug-role-named-schema.md)
- [A rotation overwrote a newly installed token](bug-rotation-overwrites-token.md)
- [A rules file from PowerShell or a web page was refused](bug-rules-file-encodings.md)
- [An empty table made a renumbered key count as a copy](bug-saved-values-of-empty-table.md)
- [A large row for several offices was corrupted](bug-shared-payload-corrupts-rows.md)
- [Local values took another label's meaning](bug-shifted-enum-labels.md)
- [Three large changes have taken over 60 seconds](bug-slow-large-changes.md)
- [An office on a slow link reconnected without end](bug-slow-link-reconnects.md)
- [Slow offices with a large row stopped a healthy office](bug-slow-offices-hold-large-rows.md)
- [An office with a slow uplink was never compared](bug-slow-uplink.md)
- [A snapshot that spans a migration sees old rows under the new schema](bug-snapshot-spans-migration.md)
- [A staging copy showed the original's relay as its own](bug-staging-on-same-server.md)
- [A `resume` permitted later removals too](bug-stale-removal-exemption.md)
- [Offices received a change that the synchronous standby lacked](bug-standby-down-restart.md)
- [A relay exited if the source had no free connection at its start](bug-start-without-free-connection.md)
- [A swap that leaves no temporary value (open)](bug-swap-without-temporary-value.md)
- [Delivery stalled after many unrelated transactions](bug-transaction-id-gap.md)
- [A local trigger's delete cascaded into replicated rows](bug-trigger-cascades-into-replicated-rows.md)
- [A table's ON CONFLICT clause made its trigger fail](bug-trigger-conflict-policy.md)
- [A retained row got NULL for a value that its new type could not hold](bug-unconverted-value-becomes-null.md)
- [An undeletable row stays without its parent under a new foreign key](bug-undeletable-orphan.md)
- [Another role's table stopped a PostgreSQL office](bug-unreadable-local-table.md)
- [A local report job kept a large delivery from committing](bug-unrelated-ddl-livelock.md)
- [One row with no UTF-8 form stopped all offices](bug-untranslatable-text.md)
- [Views and full-text indexes lost a renamed column](bug-view-after-column-swap.md)
- [A view that needed a column's old type made other views round](bug-view-cast-rounds-values.md)
- [A write to a new column was lost in a table with a virtual column](bug-virtual-column-old-snapshot.md)
- [A virtual column's value was truncated](bug-virtual-column-truncated.md)
- [A relay with a wiped directory failed every large delivery](bug-wiped-directory-idle-source.md)
- [A restart after `accept-history` locked out an office](bug-acceptance-lost-after-restart.md)
- [A local trigger that sorted between the action guards blocked updates](bug-action-guard-trigger-name.md)
- [`char(n)` of a `SQL_ASCII` source differed at a PostgreSQL office](bug-byte-padded-text.md)
- [A relay's checkpoint failed on a slow disk](bug-checkpoint-on-slow-disk.md)
- [No dry run after restoring a dump of 0.1.0](bug-dry-run-after-first-release-dump.md)
- [A NOT VALID check made a change of key clear local values](bug-key-change-not-valid-check.md)
- [A moved value outweighed a copied key](bug-key-copy-evidence.md)
- [A change of key left local foreign keys on the wrong column](bug-key-copy-foreign-keys.md)
- [A local view, index or type with a new table's name stopped an office](bug-local-object-name.md)
- [A lock after a rewrite stops deliveries](bug-lock-after-rewrite.md)
- [A migration in SQLite checked local foreign keys too early](bug-migration-checks-local-key-early.md)
- [`parked list` was empty after `wait`](bug-parked-list-after-wait.md)
- [A row under a placeholder key was not recognized when it returned](bug-placeholder-return.md)
- [A referenced value could not pass to another row](bug-referenced-value-swap.md)
- [A rewrite or a swap renumbered the offices unnoticed](bug-renumbered-offices.md)
- [In SQLite, local values stayed with the text of an enum key](bug-sqlite-enum-key.md)
- [`status` did not show two pauses of a pending change](bug-status-omits-pending-pauses.md)
- [A migration beside an unrelated `pg_restore` stopped all deliveries](bug-unrelated-restore-stops-deliveries.md)
- [A row with no UTF-8 form stayed parked without that column](bug-untranslatable-column-removed.md)
- [A local composite column lost its values to a replicated column of its name](bug-composite-local-column.md)
- [A unique expression index stopped the drop of its column](bug-dropped-column-index-stall.md)
- [A job that dropped and added a foreign key restarted every transfer](bug-dropped-key-restarts-transfer.md)
- [An erasure made an audit fail](bug-erasure-fails-audit.md)
- [Forced row security stops an office](bug-forced-row-security-stall.md)
- [A dropped or retyped column left a full-text index inconsistent](bug-full-text-index-stale.md)
- [An inheritance child of a replicated table stopped an office](bug-inheritance-child.md)
- [A large row never arrived over a link that broke sooner](bug-interrupted-large-row.md)
- [`ledger` omitted a removed table that an office still held](bug-ledger-omits-removed-table.md)
- [A change of type removed a local collation](bug-local-collation-lost.md)
- [A dropped unique key kept parking rows after its local foreign key was gone](bug-obsolete-unique-index.md)
- [Replicated references did not follow a renumbered key](bug-renumbered-references.md)
- [A generated column and a trigger stayed with a replaced column](bug-replaced-column-generated.md)
- [A retained row is converted by a plain cast](bug-retained-value-rounded.md)
- [Retyping a referenced unique column orphaned local rows in SQLite](bug-retyped-reference-orphan.md)
- [An added column stopped an office that uses the row type of its table](bug-row-type-column-stall.md)
- [An office never connected over a round trip above 6 seconds](bug-slow-handshake.md)
- [A PL/pgSQL trigger kept the old type of a column](bug-stale-trigger-plan.md)
- [A view on a text key stopped an office when the key changed its type](bug-view-on-retyped-text-key.md)
- [Checks that had been eased, and unexplained failures](restored-checks.md)
- [Behind a balancer, the dry run reached no office](bug-dry-run-behind-balancer.md)
- [Relays returned to a former primary that came first in the URL](bug-former-primary-first-in-url.md)
- [`resume` while capture was blocked permitted a repeated removal](bug-blocked-resume-permits-removal.md)
- [A repointed composite key of an `office_column` exchanged the offices' rows](bug-composite-office-key-repointed.md)
- [An office spread or overlooked the damage of its SQLite file](bug-damaged-sqlite-file.md)
- [A relay with a default role never yielded to DDL](bug-default-role-blocks-ddl.md)
- [A deferred change of type left rows that differ from the source](bug-deferred-type-differing-rows.md)
- [`init` accepted a label's former name in an edited predicate](bug-edited-predicate-stale-label.md)
- [In SQLite, a renamed label of an enum key fired no trigger](bug-enum-key-triggers.md)
- [A change of type fired the delete trigger of a parked row](bug-eviction-fires-delete-trigger.md)
- [Reports of parked rows blocked deliveries on a slow uplink](bug-exception-reports-block-deliveries.md)
- [`explain` and `ledger` missed the parked rows of a renamed table](bug-exceptions-after-rename.md)
- [Migrations mishandled inheritance children](bug-inheritance-in-migrations.md)
- [`init` sent a renamed excluded column](bug-init-forgets-excluded-column.md)
- [An INSTEAD rule dropped a delivered row](bug-instead-rule-drops-row.md)
- [An invalid view stopped a SQLite office at a change of key](bug-invalid-view-key-change.md)
- [Local children lost a leaving parent if the new key's type had no placeholder](bug-key-without-placeholder.md)
- [Large groups of rows stay parked or retained (open)](bug-large-groups-stay-parked.md)
- [The row count check of `ledger` ignored parked rows](bug-ledger-count-ignores-parked-rows.md)
- [The `init` of a move refused the output of `rules show`](bug-move-refuses-shown-rules.md)
- [Many updates of the offices table stopped all deliveries](bug-office-updates-stop-deliveries.md)
- [A branch that left with a rewrite, swap or reload kept its token for the next one](bug-omitted-office-keeps-token.md)
- [Issues of changed keys that stay open](bug-open-key-issues.md)
- [A failover lost the list of parked rows](bug-parked-list-lost-in-failover.md)
- [`wait` accepted an old list of the same length](bug-parked-list-same-count.md)
- [A change of type overwrote local references in SQLite](bug-reference-conversion-merges-children.md)
- [Two kinds of refusal stopped a PostgreSQL office](bug-refusal-stops-office.md)
- [Relays exited or wrote while a restore was loading the tables](bug-relay-beside-restore.md)
- [A blocking checkpoint made an office report "the comparison is closed"](bug-released-snapshot-error.md)
- [Two deliveries emptied a table despite `max_removal_percent`](bug-removal-limit-refused-inserts.md)
- [A trigger's REPLACE deleted a replicated row](bug-replace-in-trigger.md)
- [A restore gave a new branch's token the rows of the branch before it](bug-restore-undoes-id-reuse.md)
- [A migration that changed no office id paused all deliveries](bug-rewrite-pauses-all-offices.md)
- [An unrelated ON CONFLICT ROLLBACK parked valid rows](bug-rollback-clause-parks-valid-rows.md)
- [A saved local reference did not follow its parent's type](bug-saved-reference-type.md)
- [A migration let a second office process take the database's lock](bug-second-office-takes-lock.md)
- [Effects on the source's other users that remain](bug-source-side-effects.md)
- [`status` showed a suspended office as disconnected, and a lost token as revoked](bug-status-of-suspended-office.md)
- [A temporary inheritance child stopped an office's migration](bug-temporary-child-at-office.md)
- [A migration ended `follow: false`](bug-unfollowed-key-becomes-followed.md)
- [An unindexed local foreign key stalled removals for minutes](bug-unindexed-local-child.md)
- [A key that renumbered only unidentified rows was taken for a copy](bug-unproven-key-copy.md)
- [A trigger's upsert of a local column is discarded (open)](bug-upsert-in-trigger.md)
- [Three kinds of valid swap stayed parked](bug-valid-swaps-stay-parked.md)
- [A writable former primary keeps feeding its offices](bug-writable-former-primary.md)
- [Writes beside a key's swap made a copy count as a renumbering](bug-copy-taken-for-renumbering.md)
- [`explain` gives no answer while a long list of parked rows keeps changing](bug-explain-beside-changing-list.md)
- [An index on round() made an intact SQLite file count as damaged](bug-intact-file-reported-damaged.md)
- [A switchover that lost no change needed `accept-history`](bug-lost-empty-horizon.md)
- [The guard against REPLACE scanned its table for each written row](bug-replace-guard-scans-table.md)
- [One retained row changed the results for all live rows](bug-retained-row-changes-column-type.md)
- [A view with USING does not follow its column](bug-using-view-stops-rename.md)
- [`init` sent the excluded columns of a detached partition](bug-detached-partition-exclusion.md)
- [`status` showed a frozen relay as ready for 90 seconds](bug-frozen-relay-shown-as-up.md)
- [A relay with a full disk made a running office look stopped](bug-full-relay-hides-office.md)
- [A test sometimes could not bind the port that it had just allocated](bug-inherited-port-probe.md)
- [A view that joins on a key stopped the change of its type](bug-join-view-stops-key-type.md)
- [A listener took a migration for an idle delivery](bug-listener-misses-migration.md)
- [An embedded office that started on a full disk never recovered](bug-native-library-on-full-disk.md)
- [The token of a branch that closed before an upgrade served the next one](bug-office-closed-before-upgrade.md)
- [A restore without the schema `slicerelay` gave a token the earlier branch's rows](bug-partial-restore-undoes-id-reuse.md)
- [A row whose key equalled a placeholder replaced the retained row](bug-placeholder-collision.md)
- [A redeployed application lost its SQLite locks](bug-redeployment-releases-locks.md)
- [A restore undid the exclusions of a later `init`](bug-restore-loses-init.md)
- [A restore that undoes a branch's rename can suspend its token](bug-restore-suspends-renamed-branch.md)
- [A change of type rounded the reference of a retained row](bug-retained-reference-rounded.md)
- [`accept-history` discarded a pending token rotation](bug-rotation-after-restore.md)
- [A saved local reference got another parent after a renumbering](bug-saved-reference-renumbered.md)
- [`start()` waited for a relay](bug-start-waits-for-relay.md)
- [A column of a STRICT table loses its affinity](bug-strict-column-affinity.md)
- [A migration changed what `follow: false` meant for a declared reference](bug-unfollowed-declared-reference.md)
- [A table swap ended `follow: false`](bug-unfollowed-key-of-replaced-table.md)
- [After a restore, a relay that had missed a rotation made offices exit](bug-uninformed-relay-ends-office.md)
- [The console of an unready relay called an outdated row delivered](bug-unready-console-explanation.md)
- [An upgrade bound a predicate to a reused enum label](bug-upgrade-rebinds-reused-label.md)
- [`wait` and `verify` skipped running offices after an outage of relays](bug-wait-after-relay-outage.md)
