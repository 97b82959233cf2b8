# Behind a balancer, the dry run reached no office

**Found by** an independent tester of failover (a model), with the manual's HAProxy configuration after `pg_restore`.

**Cause.** No relay is ready before `accept-history`, so HAProxy had no server for the offices that the dry run compares.

**Fix.** The configuration lists each relay again as an unchecked backup, whose sessions end once a relay is ready. Reporting such a relay as ready would have kept offices from one that can deliver.
