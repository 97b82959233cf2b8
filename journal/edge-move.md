# The speed of a move, a join and a failover at edges

## Problem

A relay of the chain feeds seven edges. `EdgeBenchmark` with 58 million rows had the parent at 2.3 to 2.6 s for each edge's copy of a move, and the edge at
2.5 to 2.8 s, each on one thread. The edge started only when the last byte had arrived. At 400 million rows a move has 1.1 million rows, not 600,000,
because a store lacks most products and so gains their kinds, brands and suppliers too.

The limit is the link: 20 edges receive 8 to 13 MB each through 1 Gbit/s, which takes 1.3 to 2 s. Both ends should hide behind that.

All times below are from four cores of a machine whose host took 20 to 45% of the processor, so single runs differ by a third. The old and new versions
did not alternate. Each cell has the three moves of one run.

## The move

| Step, at 58 million rows | Bytes | Parent | Edge |
|---|---|---|---|
| Start | 15.1 MB | 2.3 to 2.6 s | 2.5 to 2.8 s, with about 0.7 s of membership log |
| Masks transposed 64 by 64; rows copied column by column; the edge's sets edited on four threads | 15.3 MB | 1.6 to 1.9 s | 1.2 to 1.5 s |
| Edits as flat bitmaps of ranks; removed and added slots ranked apart; parts converted on four threads | 9.4 MB | 0.3 to 0.8 s | 0.6 to 0.8 s |

The changes within a row were not measured apart.

- **Wrong guess:** that the bit-by-bit transposition and the single thread were the cost. Fixing them gained a quarter at the parent. The profile
  was flat, and most of it was memory traffic: each row allocated up to five `BitSet`s of 280 bytes on its way, and the codec hashed and copied each.
- Ranking both directions together had given each loss 535 bits, and now gives it 265. That, and no longer widening the edit of a row that no list
  covers, are the only changes to the bytes.
- **Sharing the work between edges was rejected unbuilt.** The two edges of a region usually follow different relays, and regions share only the list's
  prices, which are a small part of the parent's time once they are copied by column.

At 400 million rows the parent then took 0.6 to 0.7 s and the edge 1.3 s, once warm. The first move took 1.8 and 2.9 s, beside a compilation on the same cores.

## Working while the move arrives

| Option | Result |
|---|---|
| Send offices the rows before the commit | Rejected unbuilt. An office's delivery is a plan over a committed change set, sorted by key. This would be a second delivery path. |
| Compute the new sets without the write lock, and install them at the commit | Rejected unbuilt. It leaves the images and the stores of set ids for the commit, and sets that no row has yet would leak into a checkpoint. |
| Write under the lock as records arrive, and undo that if the link stops | Built. The store already keeps each touched row's old address and set until the commit, so the undo is one loop. |

Live deliveries read no store, and no later batch can arrive meanwhile. So the lock delays only loads, catch-ups, audits and admissions, for at most 6 s.

The parent converted the next 65,536 entries only when it had queued the last, so its time and the link's added up. It now runs ahead by what the edge has processed in its last four
polls, up to 4 MiB. A fixed amount would make a pause wait half a minute on a link of 1 Mbit/s. `EdgeBenchmark` has no link, so it cannot show the gain.

## A catch-up across a move

On real machines it never ended. The membership log has an entry for each office, each of which selects from one shared group of rows. The catch-up
queued the keys of every entry: 270 times 1.1 million for one edge, in temporary files that filled a relay's disk. It now visits each row of a group once.
The benchmark had no such phase, and the tests had three offices.

## A join

The parent scanned its store for the new office while the region waited: 5.9 s at 58 million rows. Ending each search of a union at its first match
made that 2.0 s, but at 400 million rows the scan alone took over 11 s, nearly all in the unions of unions that kinds and brands have.

| Option | Result |
|---|---|
| Scan on all processors | Rejected unbuilt. It holds the relay's read lock on every core, and still stalls the region for seconds. |
| Stage the new office's rows at the edge beside live batches | Rejected unbuilt. A staged key may name a row that a later batch deletes. |
| Find only the row ids between batches, and then run the ordinary transfer on those | Built. It holds back the last batch, because the transfer needs a later horizon. |

## Failover

- **Edges hopped.** Three equally overloaded relays took turns in being ready, and each edge moved every 4 to 10 s. One unready heartbeat was enough. Now
  the parent must be unready for a time in which the other was ready, and each move doubles that time. Comparing horizons in the probe would be exact, but
  relays that take turns would pass that test too.
- **Handshakes collapsed.** With 2,000 clients and two edges on four busy cores, a profile of 18 s of one edge had 5 s of key exchanges and not one
  checked proof: clients gave up after 1.5 s, and the edge still worked through their handshakes in order. It now takes the latest first and skips closed
  connections.
- The JDK checks 1,000 proofs in 1.4 s cold and 1.1 s warm. Bouncy Castle takes 0.4 and 0.15 s.

## Size

An edge of the chain has 46 million rows. After its copy it takes 19.3 bytes a row in memory and 35 on disk, and after four moves 26.7 and 56.
A move creates 1.1 million bitmaps of 320 bytes before it frees the old sets, and that space is reused but not returned. Releasing the old sets touches
most pages of sets, so the page file holds nearly all of them twice.

Nothing was built for this. Lists of one-byte gaps would save about 5 bytes a row, by arithmetic, and slow every scan. The remedy is the parent's unions at
the edge, which [the feed](edge-feed.md) cannot carry.
