# Wrong answers that stay, and why no fix exists

Each case below has a twin in which the present behaviour is required, and nothing that a relay, an office or the source can observe differs between the two.

## After a restore or failover

### A restore loses a pause that no relay saw

The pause is one committed row of the source. With no relay running, no other node has it. After the restore, the source and every relay are byte for byte what
they would be had the command never run, and in that twin the office must receive deliveries.

| Option | Why not |
|---|---|
| `pause` fails while no relay runs | Pausing before the relays return is the safe order after a mistake, and it works unless the source is then restored. The command prints that it must be repeated in that case. |
| The command keeps a copy on the operator's machine | No relay can read it, and the next command may run elsewhere. |
| `accept-history` pauses every office | A restore that loses only the pause needs no `accept-history`, as in the test. Every other restore would stop the fleet for a second command. |

The test is `RestoredPauseTest.restoreLosesPauseThatNoRelaySaw`.

### A restore of some tables is delivered like a migration

`pg_restore --clean` of one table drops it, creates it and copies rows into it. A nightly reload runs the same statements, and can leave the same catalog and the same rows. The
schema `slicerelay` is untouched, so the source's history is unbroken too. The reload must be delivered without a command, and so the restore is.

| Option | Why not |
|---|---|
| Recognize the session of `pg_restore` | Built in 0.3.0, and [removed](restore-or-migration.md): `psql` runs the same script, and reloads use `pg_restore` too. |
| Wait whenever a table is created again | Every such reload would stop its offices until an operator arrives. |
| Wait if the rows are older than those delivered | A row has no age. A reload that corrects a mistake also returns earlier values. |

The offices do equal the source afterwards: what they lose, head office has lost. `max_removal_percent` stops a restore that removes many rows. The test is
`RestoreDetectionTest.restoreThatLeavesTheOfficesTableNeedsAcceptance`.

### A writable former primary keeps feeding its offices

A promotion sends nothing to the former primary. A relay that reaches only that server observes the same if the standby has crashed, or was promoted as a test copy, and it
must deliver in both cases.

| Option | Why not |
|---|---|
| Prefer the higher timeline | It would move offices to a test copy, and rewind them without a command. |
| Stop when a standby disconnects | Each failure of a standby would stop the fleet. A synchronous standby already gives that to those who choose it. |
| Follow the majority of relays | It says nothing about where the applications write. |

Only the operator knows which server counts, and `accept-history` states it. The test is `SplitBrainTest.writableFormerPrimaryFeedsItsOffices`.
