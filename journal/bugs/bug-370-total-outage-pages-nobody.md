# Bug 370: a total outage paged nobody

**Found by** an independent tester of the operator's tools (a model), with a real Prometheus. With every server paused for 150 s, only `TollgateGatewayDown` fired, which is a ticket.

**Cause.** `/metrics` is a 503 when no replica can check the token. Every paging rule compared some replica's series, and a rule over no series is silent.

**Fix.** `TollgateSilent` pages after 30 s without any `tollgate_replica_up`. A rule on `up == 0` was weighed too, but it would miss targets that service discovery has dropped.

**Cost.** A revoked scraping token now pages, since it blinds every other page.

**Test.** The first case of `tests/alerts.yml`, under `promtool`. It fails without the rule.

**Half an outage.** An independent tester of this fix (a model) killed one of two groups of five machines, and nothing paged. Each gateway reports only its own machine, so those shards had no series while the others had. The rule now also compares the shards that report with `tollgate_shards`. The second case of `tests/alerts.yml` fails without that.

**Hung disks.** An independent tester of the operator's tools (a model) hung the syncs of two machines of three. Every fast payment failed for three minutes, and nothing paged, because a leader that commits nothing still counts as one. The new metrics `stalled` and `disk_full` each have a page. The third case of `tests/alerts.yml` checks the rules, and `tests/test_full_disk.py` the second metric. `a_leader_whose_followers_disks_hang_is_stalled_in_the_metrics` checks the first.
Another tester (a model) then showed that a full disk paged as a stall under version 17, which has one word for both. That word now counts only from version 18. No test covers that.
The page for a full disk also ended once that had stopped the replica. It now lasts while the replica is down, which the fourth case checks.
