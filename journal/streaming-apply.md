# Applying a delivery as it arrives, or spooling it first

[apply-strategies.md](apply-strategies.md) later restricts streaming at SQLite offices to large catch-ups.

## Problem

An office first spooled a whole delivery and then applied it. On 10 Mbit/s a 5 MB reassignment takes 4 s to arrive and about 2 s to apply, and the two times added up.

## Options

1. **Spool first.** The write lock is held only while applying.
2. **Apply from the socket, with no spool.** Not built: a broken link loses the transfer, and a refused row needs a second pass over the chunks.
3. **Spool, and apply from the spool on another thread while it fills.** The transaction starts when the estimated rest of the transfer is at most 4 s, or 1 s for each 250,000 rows. An earlier start would only block local writers longer. It rolls back when the link goes silent, and the spool stays resumable.

Option 1 remains in the code: it handles short transfers and sessions without an `applyExecutor`.

## Method

Real processes on one otherwise idle 8-core AMD EPYC: a source without fsync, one relay, a TCP proxy that limits each connection, and SQLite offices of 400,000 rows. One insert assigns a list: 300,000 prices of eight columns and 100,000 products, 5.0 MB on the wire. There was no other load. The time runs from the source commit to the last office's commit. The two builds differ in one constant and ran alternately, after one warm-up each.

| Offices | Link | Spool first, s | Streaming, s |
|---|---|---|---|
| 1 | loopback | 1.96, 2.54, 2.42 | 1.72, 2.16, 1.60 |
| 1 | 100 Mbit/s, 40 ms | 2.98, 2.49, 2.78 | 2.74, 2.78, 1.71 |
| 1 | 10 Mbit/s, 40 ms | 6.33, 6.59, 6.84 | 5.08, 4.96, 5.15 |
| 25 | loopback | 9.02, 7.73, 6.56 | 8.34, 8.54, 8.45 |
| 25 | 10 Mbit/s each, 40 ms | 10.17, 11.73, 11.61 | 6.88, 7.42, 8.83 |

An office's peak resident size was 80 MiB with spooling and 82–83 MiB with streaming.

## Decision

Option 3. On 10 Mbit/s it cuts the median by 23% for one office and by 36% for 25.

It gains nothing when the relay and many offices saturate the same cores over loopback: the median was 9% worse, inside the range of the spool-first runs. Offices that start early take CPU from the relay that is still sending to them, which is the likely cause. A deployed relay has its own machine, so no rule was added for that case.

## The assumed apply rate

An offline office's 2.7 million rows, mostly updates, apply at 60,000 to 90,000 rows/s, not the 250,000 that the rule above assumed. Its return took 50 s on loopback and 77 s on 10 Mbit/s, which is past P3's 60 s. With 100,000 rows/s assumed, two faster machines took 34.9 and 36.3 s on loopback and 35.2 and 36.2 s on 10 Mbit/s. The machines differ, so only the gap between the links is comparable: 27 s before, and under 1 s after.
