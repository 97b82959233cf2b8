# A restore of the source ended a pause

> This describes release 0.3.0. The mechanism and some of the classes and tests below were deleted in 0.4.0.
> The [control log](../control-log.md) has replaced it, and `RestoredControlTest` has the cases.

**Found by** a reviewer of the manual (a model), where it was a known exception.

**Symptom.** The source was restored to a backup from before `pause`. After `accept-history`, the paused office received deliveries, and lost the
rows that the operator had paused it to protect.

**Cause.** Only the source stored pauses.

**Fix.** The source records the latest `pause` or `resume` of each office with its clock (`PauseCommands`). Each relay saves those commands in its
data directory (`PauseKeeper`). A pause that the source lacks, and has not overridden by a later command, is added to every policy that the relay follows,
and written back. The relay also polls the commands, because the usual reason for a restore, such as a dropped table, blocks its feed. It writes nothing
while a restore is loading the tables. `--new-installation` gives the commands a new scope, so a copy inherits no lost pause.

An independent tester of recovery (a model) found two more cases. A pause by `max_removal_percent` was no command, and now is one. The migration of a backup from before
the upgrade drew a new random scope. It now derives the scope from the first epoch, and converts the existing pauses to commands.

A `pause` could also return before a running relay had saved it. The command now waits for that, and says so if no relay has.

**Rejected.** A counter cannot order a lost pause and a resume after the restore, because both histories issue the same numbers. A pause at the office needs
a new protocol, and misses an office that is offline. Pausing every office at `accept-history` would break its promise to reconcile them.

**What stays.** A pause that no remaining relay has seen exists nowhere: the restored source, the relays and the offices are exactly as if it had never been made. A file
of the command would be missing on any other machine, and refusing `pause` while relays are down would remove the way to stop them from delivering a mistake when they start.
A relay that lacks it follows the source until one that has it starts. If the
restored server's clock is behind the lost pause, a `resume` before the write-back must be repeated.

**Tests.** `RestoredPauseTest`, `PauseKeeperTest`.
