# Shared chunks of referenced parents

[shared-moves.md](shared-moves.md) continues this entry: the rows are now read once, with no more bytes on the link.

**Problem.** The prices of a moved list are the same for every gainer, and are encoded once. Its products are not: each
office already holds a different part of them. A profile of a relay during two moves put a quarter of the delivery threads'
samples in reading and encoding rows.

**The other design** (commit `650bc9a`, with `-Dslicerelay.shareParents=true`) sends every gainer the same chunks of all the
list's products, with a bitmap of those to apply. All of them are in the office's slice, so P6 holds.

`tools/benchmark single-host --rows 5000000 --offices 24 --gainers 16 --losers 3 --relays 1 --rate 1200 --moves 1`, on
8-core virtual machines, the two variants alternately. The slow link paced each connection to 10 Mbit/s, with no added delay.

| | Encoded for each office | Shared, with a bitmap |
|---|---|---|
| Bytes to gainers | 187 MB | 206 MB |
| Loopback, seconds | 20.8, 14.3, 13.4 | 14.1, 14.7, 8.9 |
| Loopback, relay cores | 1.54, 1.62, 1.35 | 1.04, 1.52, 1.32 |
| 10 Mbit/s, seconds | 15.4, 16.6, 16.6 | 17.1, 19.7, 18.1 |
| 10 Mbit/s, relay cores | 1.08, 1.28, 1.11 | 0.82, 0.88, 0.89 |

On the slow link, sharing lost every pair, by about its extra bytes. On loopback it won two pairs of three, but that
machine's speed drifted by a factor of two: the source's CPU for the same load fell from 0.60 to 0.35 cores between the first
and the last run. The medians there are equal.

**Chosen: encoding for each office.** Sharing saves about a fifth of the relay's CPU during a move, and the relay is not the
limit. It costs link time, which at a real office is. Here 85% of the products were new to a gainer; the cost grows as offices
hold more of the catalog.
