# Not sending an unchanged large value

## Problem

Updates carried whole rows, so a counter beside a value of 1 MB cost that megabyte in every delivery.

## Options

| Option | Judgement |
|---|---|
| Apply partial rows | Parking, holding, local values, the page merge and the bulk paths all need the whole row. |
| Complete the row when its chunk arrives, before the spool | Chosen. Nothing after the spool changes. |

The office takes the value from its pending change or its stored row, and compares a hash of the whole row. A hand edit, a missing
row or a wrong assumption by the relay can therefore only fail the delivery. There is no message that asks for a row: the office
reconnects with an error, as after any failure, and then gets whole rows for ten minutes. One whole delivery would not be enough,
because an update writes only its changed columns, and each reconnection would interrupt the audit that repairs the others.

An update of two rows, one with 1.1 MB of such values, took 368 to 542 bytes on the wire in four samples, heartbeats included.

## Costs

The office reads and compresses the value once more, and does not apply such a delivery while it arrives. Catch-ups from the log,
comparisons and migrations send whole rows. The threshold of 2 KiB is a guess.
