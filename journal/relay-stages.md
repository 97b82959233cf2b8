# A move's stages at the relay

## Method

`fleet`, with a temporary build that logged each transfer's time in each state, and each thread's CPU time. Times count from the
start of the closure, and a transfer ends when its Commit is queued. Unless a count is given, a setting ran for one move on three
relays. The hosts were shared: with equal settings, one relay's last transfer ended after 2.6 s in one move and 7.1 s in another.

## Stages

| Stage, s | A process's first move | Later moves | Roofline |
|---|---|---|---|
| Closure | 0.33–0.43 after live traffic; 1.4–1.8 without any | 0.26–0.50 | 0.14 |
| Until the median plan | 0.3–0.4; 0.6–0.7 without live traffic | 0.06–0.25 | 0.02 |
| From there until the median loser is sent | 0.3; 0.4–0.5 without live traffic | 0.1–0.4 | Not computed |
| From there until the last gainer is sent | | 2.2–6.4; mostly 2.3–2.6 | Plain TCP: 2.5–5.3 |

The first moves were inverse moves, with 200 losers and 40 gainers. The first two rooflines are the CPU times of
[shared-moves.md](shared-moves.md) on eight cores.

**The network limits the transfers.** Plain TCP sent 67 × 10.5 MB from each relay, with the relay's send buffer and no other load.
The three relays together took 2.9, 4.9 and 5.1 s, and in a repetition that did not overlap fully, 2.5, 4.1 and 5.3 s. The 1.5 s of
earlier machines did not hold on these. From 1.5 s on, a quarter to 60% of a relay's CPU time was idle. Compression is half of the
encoder's samples.

**Turns do spread the arrivals.** On a relay that sends about 280 MB/s, the first gainer is sent after 0.9 to 1.4 s, the median after 1.8 to
2.2 s, and the last after 2.6 to 3.0 s. About 21 of a gainer's 50 turns time out. At 110 MB/s links count as slow, and the first gainer took 2.1 s.

**Offices that only spool** (`spooled-reassignment`) finished after 7.1 s, and after 6.0 s with 20 turns. The median was 2.8 s in both.
One relay sent at less than half the others' rate; in the first move those ended after 2.8 and 3.4 s. Plain TCP was measured nine
minutes later, so **the target of plain TCP plus 0.7 s is not shown to be met**.

## Attempts

| Change | Result | Kept |
|---|---|---|
| `SetDelta` compares words without branches. A first move deoptimized it twice, and it had 28% of the closure's samples. | First closure in `MoveBenchmark` after 300,000 mixed changes: median 0.96 to 0.90 s, faster in three of four pairs. That is close to the noise. | Yes |
| Turn timeout of 40 ms; three moves on one relay | Median gainer 2.5–3.3 s, last 3.9–4.5 s, the first no earlier | No |
| The same with 8 turns and 2 steps of initial credit | Median 2.3–3.3 s, last 3.9–5.6 s | No |
| 20 turns | The first gainer was 0.2 s later on the two fast relays | No |
| 2 steps of initial credit; two moves | Within the noise | No |
| Send buffer of 512 KiB | 100 to 290 retransmission timeouts for each relay, and a p99 of 3.8 s at the worst uninvolved office | No |
| Send buffer of 128 KiB | Within the noise | No |
| The relay also accepts AES-GCM; the negotiated suite was not checked | No visible change | No |
| `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`, in `MoveBenchmark` | First closure 15% faster after mixed changes, the second move's 20% slower | No |
| `FreqInlineSize=100` and `InlineSmallCode=1000`, in the same | Cold closure 20% faster, warm closure 15% slower | No |
| Nine compiler threads, or `Tier3DelayOn=1`, in the same | Within the noise | No |

What remains at the relay is the time until the losers are sent: 0.5 to 1.0 s, and 1.0 to 1.6 s in a first move. Delete chunks
wait until all columns of their rows are parsed. Taking their keys from the sort was not built.
