# When an office was last current

## Problem

An idle source creates no horizons, so an office's position stops advancing just as it does on a dead link.

## Options

These were compared on paper.

| Option | Result |
|---|---|
| Create horizons on an idle source. | Writes at the source without end, and the application compares two machines' clocks. |
| Store the arrival time of a relay's heartbeat. | A heartbeat may have waited in a socket buffer, and a busy office gets none. |
| Update `_slicerelay_state`. | A PostgreSQL office uses that row's version to find snapshots that precede the last delivery. |
| The office sends its time, and the relay echoes it once the office has every earlier commit. | Chosen. It uses one clock, and a delay can only make the time too early. |

The cost is two messages and one single-row transaction every 10 seconds, whatever the load. Deliveries and page merges do not write the table.
