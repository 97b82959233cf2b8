# Audits from maintained digests

## Problem

An audit scanned the store and hashed the office's slice. Within its share of a processor, a relay with 400 million rows started one every 54 s, so
20,000 offices on three relays would have taken 100 hours.

## Options

| Option | Outcome |
|---|---|
| A digest for each table and office set | Not built. Five million products have five million sets, so an audit would still test each, and every write and every change of a set would hash its row under the write lock. |
| Remember an office's digest from its last scan, and roll it forward | Not built. Each restart of a relay would cost a scan for each office. |
| **A digest for each table and office, from the change sets** | Chosen. It needs nothing from the store but `Slices`, and runs ten seconds behind the deliveries on another thread. |

The first pass reads each range of rows as a change set that inserts them, so one routine applies both. A row that changes from all offices
to some also concerns offices that do not exist yet, so a change set has a mask for those.

The digests are not checkpointed. They follow the same change sets as deliveries do, so an error there would be in both, and only a new pass
over the store can show it. For the same reason `verify` still scans, and every scan checks the digest.

## The office's side

An office of 5.5 million rows reads for about 18 s. Every 50 minutes, that is 4.5% of a machine with 4 cores and 30 such offices, and on
average 0.18 audits run on it at once, provided that they are spread. Offices connect together, so they would all be due together; a relay
therefore starts them evenly over 70% of their interval. Audits that offices request keep their budget: if those became cheap for the relay,
30 offices that write local columns would each read their slice every three minutes, on three of the four cores. These figures are calculated.

## What still scans

A table that differs needs the hashes of its rows. Such reconciliations share a scan, as before. That scan decoded a bitmap of all offices for
each distinct set under the read lock, which would be 490 MB for one range with 60,000 offices. It now uses the same short reads as the first pass.

## Results

`FleetSizeBenchmark` with 20 million rows and 1,500 offices, one run on four cores of a busy machine:

| | Time |
|---|---|
| Comparison of an exact office with 470,000 rows, by a scan | 266 ms |
| The same by digests, which does not depend on the rows | 0.2 ms |
| The same by a shared scan that exists; building that scan | 9 ms; about 8 s |
| The first pass, with its pauses | 32 s, so about 11 minutes for 400 million rows |
