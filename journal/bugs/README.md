# Bugs

- [Limits that remain, and why](../forced-limits.md)
- [The fault test met a damaged file of saved pauses](../fault-test-damaged-pauses.md)
- [An acceptance under a fast clock also accepted later losses](acceptance-under-fast-clock.md)
- [An added enum column with a default stopped PostgreSQL offices](added-enum-column-default.md)
- [One row overwrote another after a key got a new collation](altered-key-collation.md)
- [A hand edit could wait half an hour for its audit](audit-queue.md)
- [The documented `.backup` never ended at a busy office](backup-never-ends.md)
- [The blue/green move approved a withheld table, and blocked writers](blue-green-move.md)
- [A delivery in a proxy's buffer started again after 15 minutes](buffered-transfer.md)
- [A delivery cascaded into local tables](cascading-delivery.md)
- [An application's checkpoint deadlocked with an audit](checkpoint-deadlock.md)
- [A change of case emptied an office with a citext id](citext-office-id-case.md)
- [A restore with `--clean` removed a table from the offices](clean-restore-empties-offices.md)
- [Client keys that `psql` accepts were refused](client-key-formats.md)
- [`token create --all` kept files with which no office could connect](create-all-keeps-retired-pin.md)
- [One invalid invoice kept the valid ones parked](deferred-trigger.md)
- [Deleted journal records were skipped](deleted-journal-records.md)
- [A dropped column showed its default in SQLite](dropped-column-default.md)
- [`accept-history --dry-run` omitted lost columns and tables](dry-run-omits-schema.md)
- [`init` sent an excluded table after a swap](excluded-table-after-swap.md)
- [A swap under an exclusion constraint stayed parked](exclusion-cycle.md)
- [`explain` called a row current at an office that lacked its new column](explain-added-column.md)
- [A failed lookup of a parent stopped a PostgreSQL office](failed-reference-lookup.md)
- [A failing office made its relay's disk use grow without limit](failing-office-pins-images.md)
- [No audit repaired a number that was written back as text](float-text-edit.md)
- [An unchanged freshness time hid a hand edit](freshness-hides-edit.md)
- [Tables and columns were mistaken for others after a restore or move](identity-across-histories.md)
- [An omitted column was sent under an included name](included-name-reveals-column.md)
- [A change of the key lost local values, or gave them to other rows](key-change-row-identity.md)
- [A key's type in an inaccessible schema stopped all deliveries](key-type-privilege.md)
- [A migration cleared the local values of a table without a key](keyless-local-values.md)
- [A row that needed more than 15 minutes was sent again without end](large-row-stall-timeout.md)
- [`ledger` listed keys that the office never had](ledger-foreign-history.md)
- [A listener's checked exception reached the office](listener-checked-exception.md)
- [An application's collation stopped migrations in SQLite](local-collation-stops-migration.md)
- [A source column with the name of a local one stopped the office](local-column-name.md)
- [A local object that prevented a change of type stopped the office](local-object-stops-retype.md)
- [A replicated table with the name of a local one stopped the office](local-table-name.md)
- [An open local transaction failed every retry](locked-retained-row.md)
- [A listener missed a delivery whose commit response was lost](lost-commit-response.md)
- [An entry forgot a renamed table or column that was recreated](lost-renamed-binding.md)
- [A copy of thousands of partitions filled the source's lock table](many-partitions-lock-table.md)
- [A migration deadlocked with a local writer at each attempt](migration-deadlock-livelock.md)
- [A migration deadlocked with a local writer](migration-deadlocks-writer.md)
- [A migration in SQLite skipped a local cascade](migration-skips-local-cascade.md)
- [Mistyped arguments exposed secrets](mistyped-secrets.md)
- [`money` was wrong after a change of `lc_monetary`](money-after-locale-change.md)
- [A new column arrived without the table that it references](new-reference-without-parent.md)
- [An office never read its token for a new certificate](new-token-file-ignored.md)
- [Tokens got another branch's slice after a migration of the offices table](office-id-changes-meaning.md)
- [A fix for exposed secrets exposed others](password-in-usage-error.md)
- [Returning rows got each other's local row numbers](permuted-local-rowid.md)
- [A column that returned with another type kept its old one](readded-column-type.md)
- [A recreated enum stopped all deliveries](recreated-enum-stalls-relay.md)
- [Rows that waited only for each other were never applied](reference-cycles.md)
- [`max_removal_percent` does not count rows that a new foreign key holds](removal-limit-held-rows.md)
- [A migration escaped `max_removal_percent`](removal-limit-migration.md)
- [A resumed transfer escaped `max_removal_percent`](removal-limit-resume.md)
- [A view that uses an application's module did not follow a rename](rename-skips-extension-view.md)
- [A predicate forgot a renamed label when its column became text](renamed-label-retyped-column.md)
- [Repeated DDL kept a change pending without end](repeated-ddl-starves-pending-change.md)
- [A repointed foreign key sent another office's rows](repointed-foreign-key-leak.md)
- [A restart after `accept-history` stopped capture for good](restart-after-accept-history.md)
- [An office that was killed during a long statement refused to restart](restart-while-backend-lives.md)
- [A restore of the source ended a pause](restore-ends-pause.md)
- [A restore left the source without a certificate](restore-of-retired-certificate.md)
- [A saved local reference was not restored](restore-precedes-local-parent.md)
- [A running relay made `pg_restore` fail](restore-trigger-conflict.md)
- [`resume` sent the rows of withdrawn rules](resume-before-withdrawal.md)
- [After `resume`, an office applied a removal that had been undone](resume-replays-undone-removal.md)
- [A shorter type truncated the value of a retained row](retained-value-truncated.md)
- [A reused office id served the old token](reused-office-id.md)
- [A token could not be revoked after a restore had lost its branch](revocation-of-lost-branch.md)
- [A schema with the name of the office's role hid the office's enums](role-named-schema.md)
- [A rotation overwrote a newly installed token](rotation-overwrites-token.md)
- [A rules file from PowerShell or a web page was refused](rules-file-encodings.md)
- [An empty table made a renumbered key count as a copy](saved-values-of-empty-table.md)
- [A large row for several offices was corrupted](shared-payload-corrupts-rows.md)
- [Local values took another label's meaning](shifted-enum-labels.md)
- [Three large changes have taken over 60 seconds](slow-large-changes.md)
- [An office on a slow link reconnected without end](slow-link-reconnects.md)
- [Slow offices with a large row stopped a healthy office](slow-offices-hold-large-rows.md)
- [An office with a slow uplink was never compared](slow-uplink.md)
- [A snapshot that spans a migration sees old rows under the new schema](snapshot-spans-migration.md)
- [A staging copy showed the original's relay as its own](staging-on-same-server.md)
- [A `resume` permitted later removals too](stale-removal-exemption.md)
- [Offices received a change that the synchronous standby lacked](standby-down-restart.md)
- [A relay exited if the source had no free connection at its start](start-without-free-connection.md)
- [A swap that leaves no temporary value (open)](swap-without-temporary-value.md)
- [Delivery stalled after many unrelated transactions](transaction-id-gap.md)
- [A local trigger's delete cascaded into replicated rows](trigger-cascades-into-replicated-rows.md)
- [A table's ON CONFLICT clause made its trigger fail](trigger-conflict-policy.md)
- [A retained row got NULL for a value that its new type could not hold](unconverted-value-becomes-null.md)
- [An undeletable row stays without its parent under a new foreign key](undeletable-orphan.md)
- [Another role's table stopped a PostgreSQL office](unreadable-local-table.md)
- [A local report job kept a large delivery from committing](unrelated-ddl-livelock.md)
- [One row with no UTF-8 form stopped all offices](untranslatable-text.md)
- [Views and full-text indexes lost a renamed column](view-after-column-swap.md)
- [A view that needed a column's old type made other views round](view-cast-rounds-values.md)
- [A write to a new column was lost in a table with a virtual column](virtual-column-old-snapshot.md)
- [A virtual column's value was truncated](virtual-column-truncated.md)
- [A relay with a wiped directory failed every large delivery](wiped-directory-idle-source.md)
- [A restart after `accept-history` locked out an office](acceptance-lost-after-restart.md)
- [A local trigger that sorted between the action guards blocked updates](action-guard-trigger-name.md)
- [`char(n)` of a `SQL_ASCII` source differed at a PostgreSQL office](byte-padded-text.md)
- [A relay's checkpoint failed on a slow disk](checkpoint-on-slow-disk.md)
- [No dry run after restoring a dump of 0.1.0](dry-run-after-first-release-dump.md)
- [A NOT VALID check made a change of key clear local values](key-change-not-valid-check.md)
- [A moved value outweighed a copied key](key-copy-evidence.md)
- [A change of key left local foreign keys on the wrong column](key-copy-foreign-keys.md)
- [A local view, index or type with a new table's name stopped an office](local-object-name.md)
- [A lock after a rewrite stops deliveries](lock-after-rewrite.md)
- [A migration in SQLite checked local foreign keys too early](migration-checks-local-key-early.md)
- [`parked list` was empty after `wait`](parked-list-after-wait.md)
- [A row under a placeholder key was not recognized when it returned](placeholder-return.md)
- [A referenced value could not pass to another row](referenced-value-swap.md)
- [A rewrite or a swap renumbered the offices unnoticed](renumbered-offices.md)
- [In SQLite, local values stayed with the text of an enum key](sqlite-enum-key.md)
- [`status` did not show two pauses of a pending change](status-omits-pending-pauses.md)
- [A migration beside an unrelated `pg_restore` stopped all deliveries](unrelated-restore-stops-deliveries.md)
- [A row with no UTF-8 form stayed parked without that column](untranslatable-column-removed.md)
- [A local composite column lost its values to a replicated column of its name](composite-local-column.md)
- [A unique expression index stopped the drop of its column](dropped-column-index-stall.md)
- [A job that dropped and added a foreign key restarted every transfer](dropped-key-restarts-transfer.md)
- [An erasure made an audit fail](erasure-fails-audit.md)
- [Forced row security stops an office](forced-row-security-stall.md)
- [A dropped or retyped column left a full-text index inconsistent](full-text-index-stale.md)
- [An inheritance child of a replicated table stopped an office](inheritance-child.md)
- [A large row never arrived over a link that broke sooner](interrupted-large-row.md)
- [`ledger` omitted a removed table that an office still held](ledger-omits-removed-table.md)
- [A change of type removed a local collation](local-collation-lost.md)
- [A dropped unique key kept parking rows after its local foreign key was gone](obsolete-unique-index.md)
- [Replicated references did not follow a renumbered key](renumbered-references.md)
- [A generated column and a trigger stayed with a replaced column](replaced-column-generated.md)
- [A retained row is converted by a plain cast](retained-value-rounded.md)
- [Retyping a referenced unique column orphaned local rows in SQLite](retyped-reference-orphan.md)
- [An added column stopped an office that uses the row type of its table](row-type-column-stall.md)
- [An office never connected over a round trip above 6 seconds](slow-handshake.md)
- [A PL/pgSQL trigger kept the old type of a column](stale-trigger-plan.md)
- [A view on a text key stopped an office when the key changed its type](view-on-retyped-text-key.md)
- [Checks that had been eased, and unexplained failures](../restored-checks.md)
- [Behind a balancer, the dry run reached no office](dry-run-behind-balancer.md)
- [Relays returned to a former primary that came first in the URL](former-primary-first-in-url.md)
- [`resume` while capture was blocked permitted a repeated removal](blocked-resume-permits-removal.md)
- [A repointed composite key of an `office_column` exchanged the offices' rows](composite-office-key-repointed.md)
- [An office spread or overlooked the damage of its SQLite file](damaged-sqlite-file.md)
- [A relay with a default role never yielded to DDL](default-role-blocks-ddl.md)
- [A deferred change of type left rows that differ from the source](deferred-type-differing-rows.md)
- [`init` accepted a label's former name in an edited predicate](edited-predicate-stale-label.md)
- [In SQLite, a renamed label of an enum key fired no trigger](enum-key-triggers.md)
- [A change of type fired the delete trigger of a parked row](eviction-fires-delete-trigger.md)
- [Reports of parked rows blocked deliveries on a slow uplink](exception-reports-block-deliveries.md)
- [`explain` and `ledger` missed the parked rows of a renamed table](exceptions-after-rename.md)
- [Migrations mishandled inheritance children](inheritance-in-migrations.md)
- [`init` sent a renamed excluded column](init-forgets-excluded-column.md)
- [An INSTEAD rule dropped a delivered row](instead-rule-drops-row.md)
- [An invalid view stopped a SQLite office at a change of key](invalid-view-key-change.md)
- [Local children lost a leaving parent if the new key's type had no placeholder](key-without-placeholder.md)
- [Large groups of rows stay parked or retained (open)](large-groups-stay-parked.md)
- [The row count check of `ledger` ignored parked rows](ledger-count-ignores-parked-rows.md)
- [The `init` of a move refused the output of `rules show`](move-refuses-shown-rules.md)
- [Many updates of the offices table stopped all deliveries](office-updates-stop-deliveries.md)
- [A branch that left with a rewrite, swap or reload kept its token for the next one](omitted-office-keeps-token.md)
- [Issues of changed keys that stay open](open-key-issues.md)
- [A failover lost the list of parked rows](parked-list-lost-in-failover.md)
- [`wait` accepted an old list of the same length](parked-list-same-count.md)
- [A change of type overwrote local references in SQLite](reference-conversion-merges-children.md)
- [Two kinds of refusal stopped a PostgreSQL office](refusal-stops-office.md)
- [Relays exited or wrote while a restore was loading the tables](relay-beside-restore.md)
- [A blocking checkpoint made an office report "the comparison is closed"](released-snapshot-error.md)
- [Two deliveries emptied a table despite `max_removal_percent`](removal-limit-refused-inserts.md)
- [A trigger's REPLACE deleted a replicated row](replace-in-trigger.md)
- [A restore gave a new branch's token the rows of the branch before it](restore-undoes-id-reuse.md)
- [A migration that changed no office id paused all deliveries](rewrite-pauses-all-offices.md)
- [An unrelated ON CONFLICT ROLLBACK parked valid rows](rollback-clause-parks-valid-rows.md)
- [A saved local reference did not follow its parent's type](saved-reference-type.md)
- [A migration let a second office process take the database's lock](second-office-takes-lock.md)
- [Effects on the source's other users that remain](source-side-effects.md)
- [`status` showed a suspended office as disconnected, and a lost token as revoked](status-of-suspended-office.md)
- [A temporary inheritance child stopped an office's migration](temporary-child-at-office.md)
- [A migration ended `follow: false`](unfollowed-key-becomes-followed.md)
- [An unindexed local foreign key stalled removals for minutes](unindexed-local-child.md)
- [A key that renumbered only unidentified rows was taken for a copy](unproven-key-copy.md)
- [A trigger's upsert of a local column is discarded (open)](upsert-in-trigger.md)
- [Three kinds of valid swap stayed parked](valid-swaps-stay-parked.md)
- [Writes beside a key's swap made a copy count as a renumbering](copy-taken-for-renumbering.md)
- [`explain` gives no answer while a long list of parked rows keeps changing](explain-beside-changing-list.md)
- [An index on round() made an intact SQLite file count as damaged](intact-file-reported-damaged.md)
- [A switchover that lost no change needed `accept-history`](lost-empty-horizon.md)
- [The guard against REPLACE scanned its table for each written row](replace-guard-scans-table.md)
- [One retained row changed the results for all live rows](retained-row-changes-column-type.md)
- [A view with USING does not follow its column](using-view-stops-rename.md)
- [`init` sent the excluded columns of a detached partition](detached-partition-exclusion.md)
- [`status` showed a frozen relay as ready for 90 seconds](frozen-relay-shown-as-up.md)
- [A relay with a full disk made a running office look stopped](full-relay-hides-office.md)
- [A test sometimes could not bind the port that it had just allocated](inherited-port-probe.md)
- [A view that joins on a key stopped the change of its type](join-view-stops-key-type.md)
- [A listener took a migration for an idle delivery](listener-misses-migration.md)
- [An embedded office that started on a full disk never recovered](native-library-on-full-disk.md)
- [The token of a branch that closed before an upgrade served the next one](office-closed-before-upgrade.md)
- [A restore without the schema `slicerelay` gave a token the earlier branch's rows](partial-restore-undoes-id-reuse.md)
- [A row whose key equalled a placeholder replaced the retained row](placeholder-collision.md)
- [A redeployed application lost its SQLite locks](redeployment-releases-locks.md)
- [A restore undid the exclusions of a later `init`](restore-loses-init.md)
- [A restore that undoes a branch's rename can suspend its token](restore-suspends-renamed-branch.md)
- [A change of type rounded the reference of a retained row](retained-reference-rounded.md)
- [`accept-history` discarded a pending token rotation](rotation-after-restore.md)
- [A saved local reference got another parent after a renumbering](saved-reference-renumbered.md)
- [`start()` waited for a relay](start-waits-for-relay.md)
- [A column of a STRICT table loses its affinity](strict-column-affinity.md)
- [A migration changed what `follow: false` meant for a declared reference](unfollowed-declared-reference.md)
- [A table swap ended `follow: false`](unfollowed-key-of-replaced-table.md)
- [After a restore, a relay that had missed a rotation made offices exit](uninformed-relay-ends-office.md)
- [The console of an unready relay called an outdated row delivered](unready-console-explanation.md)
- [An upgrade bound a predicate to a reused enum label](upgrade-rebinds-reused-label.md)
- [`wait` and `verify` skipped running offices after an outage of relays](wait-after-relay-outage.md)
