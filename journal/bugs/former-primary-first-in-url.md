# Relays returned to a former primary that came first in the URL

**Found by** an independent tester of failover (a model). With `db1,db2`, db1 booted after the failover and `accept-history`. The relays rebuilt from it, `status` advised `accept-history`, and that rewound the offices.

**Cause.** The driver takes the first writable host, and the newest connection decided the server.

**Fix.** `HostRanking` reads each host's acceptance time, at the first connection and every 10 s. The latest wins, and a tie keeps the previous order. `accept-history` refuses a tie, since it would make a guess permanent. The timeline was rejected as evidence: a promoted test copy has the higher one too. An independent tester of the fix (a model) showed that a staging copy then took the relays, so another installation now ranks last.

**Cost.** With several hosts, a relay opens one more connection to each every 10 s, and a command waits 3 s for a host that does not answer, or 10 s for a frozen one.

**Test.** `HostRankingTest`.
