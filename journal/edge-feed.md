# Feeding an edge

## Problem

A move of one price list costs each gaining office 10 MB. With 2,700 gainers behind one uplink of 1 Gbit/s, that is over three minutes. A relay
in each region avoids it, but needs the database owner's credential and stores every region's rows. An edge should receive each row once,
hold only its own, and be the same code as a relay.

The hard part is the office sets. A product has a set of its own, because it is in many lists. With 2,000 offices in a region that is 250
bytes, against about 17 for the row.

## What is sent for a set

| Option | Bytes in a move of 300,000 prices and products | Result |
|---|---|---|
| The whole new set of each changed row | 75 MB for the products alone, by arithmetic | Rejected unbuilt |
| The parent's unions of lists, mirrored at the edge | Smallest | Rejected unbuilt: a change set has no set ids, unions exist only from 4,096 offices on, and the mirror would not survive a change of parent |
| The offices that each row loses and gains, one bit for each office that occurs in the record | See below | Built |
| The same, with one shared edit for all products that a list brings | See below | Built |

A product is new only to those gainers that lack it through other lists, so its exact gain is close to random. Adding an office that already
has the row changes nothing, so all products can share "add every gainer". The change set cannot show that this is safe, but the parent's
present set can, for a row that no later batch has touched. The same read shows whether the edge has the row.

Losses have no such shortcut: whether a loser keeps a product depends on its other lists, which the edge does not know. They are most of
what a region with losers receives.

`EdgeBenchmark` with 20,000 offices, 2,700 gainers and 530 losers, in one process:

| Rows of the parent | Region | The edge receives | One gainer receives |
|---|---|---|---|
| 58 million | has the list, with losers and gainers | 15.3 MB | 10.1 MB |
| 58 million | lacks the list, and has most of its products | 4.1 MB | 9.9 MB |
| 12 million | has the list | 7.9 MB | 9.0 MB |
| 12 million | lacks the list, and has most of its products | 4.1 MB | 9.2 MB |

The shared edit was not measured apart from the omitted images.

Reading the present sets is not cheap. At 58 million rows the parent takes 4.9 s of one thread for a move that only adds the list, and 1.7 s for
its reversal, which reads no set. It projected every part of each product's union. Stopping at the first part that decides, and trying the
previous row's first, took a move at 24 million rows from 2.1 s to 1.3 to 1.6 s, with both versions running side by side. A join still projects
every part. Reading only the scope's masks, with prefetching, took the parent from 2.1 to 1.8 s at 12 million rows, and gained the edge nothing
measurable. That was one run of each, on a loaded machine.

## First copy and catch-up

| Option | Result |
|---|---|
| A snapshot, as an office's `SliceView` has | Rejected unbuilt. A view keeps old addresses and no old sets, and a copy of minutes would pin the window. |
| A fuzzy copy, and then a replay of all batches since its start | Rejected unbuilt. The batches must stay in memory for the whole copy, so a slow link could never finish. |
| A fuzzy copy that sends changed rows again until none is left | Built. Its state is two bitmaps of row ids. |

The third also turned out to be the catch-up, the arrival of an office and the change of a schema: each only differs in which rows start dirty.
Its cost is that the edge skips horizons. So the live stream is not built on it, although that would have been less code: an office that fails
over to an edge without its horizon needs a comparison.

## Staging an update

An edge could write a move into its store while it arrives. It would then hold its write lock for the whole transfer, and a lost connection
would cost a rebuild. The first design therefore applied everything at the commit. [The speed of a move](edge-move.md) later added early writes that can be undone.

## What the simulation found

600 seeds with edges had 9 failures.

- Five: a store's edge replayed its region's batches from before the office had rejoined that region. The office had another slot then, so the
  batches seemed not to concern it. A stream now checks all batches up to the head before it follows them.
- Three: an office existed only between the edge's position and the parent's head, and the edge reported it current without its rows.
- One: an office behind a load balancer that mixed the edges of two regions kept asking for the process that had its transfer. An office now
  stops asking for a process once a node has rejected it. The model's mixed balancer rotates, because a random one can miss the right edge for any time.

## The position that an edge reports

The first design believed it. An edge could then name an office at a position from before that office joined its region, and receive its earlier rows and keys.
An honest edge did the same if an office left and returned during its outage.

| Option | Result |
|---|---|
| The parent signs each commit's offices, and the edge presents that | Rejected unbuilt. A signature for every batch, and an edge could still present an old one from before the office left and returned. |
| The control log has the horizon at which each office joined | Built. It needs no state for an edge, and it also covers a relay whose control log is ahead of its batches. |

## Wrong guesses

- The first design woke every edge for every batch. That is right for 7 edges, and 120,000 steps a second for 2,000 stores with an edge each.
  Those now get their records once for each poll, with the empty batches in a few bytes each.
- Deleting a former office's rows did not remove them from the disk. A block keeps up to 7 dead rows forever, compaction stops at a fifth of
  garbage, and on an idle source neither ids nor segments are released at all, because each waits for a later horizon.
