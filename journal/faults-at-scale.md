# Faults at full size

## The question

The fault test has a dozen offices and small slices. With 400 million rows and 1,500 office processes, one relay must take over a thousand sessions at once, a move's
transfers are in flight when a link fails, and an office loses power in the middle of writing 200 MB. That needs the memory and the separate disks and links of `full-fleet`:

1. How long do offices lag when two relays, the uplink, the source or an edge are lost, at peak load and during a move?
2. Are offices exact, with every confirmed local write, after they lose power during a move while the source crashes?
3. What gives first when the write rate rises, and does the system recover?
4. What does a move take behind 1 Gbit/s with edges in three regions?
