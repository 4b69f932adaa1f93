# Bug 400: a slow backup failed under a retention

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Under load and a retention of 72 s, a backup at 3 MiB/s failed with "checkpoints are gone before they can be fetched", with 64 shards and with 72. With the least retention of a real cluster, it would have to take about six hours.

**Cause.** The horizon waited for a reader by a quarter of the retention at most, and one shard that it outran discarded the whole pass. Nothing held it between the cut and a shard's first request, which for shards beyond the first 32 came up to 2 s later. A second pass found the quarter used up.

**Fix.** The backup has all horizons stand still before it cuts. It then tells each shard every 2 s which events it still needs, with the new `Request::Keep`, and the horizon waits for that without a limit. A shard that has already gone too far says so at once, before anything is fetched.

An unlimited wait for any request for pages would have needed no new request. But backups that follow each other within two minutes would then have held the horizon for good. A tester (a model) showed the same for backups that kept failing, so those now let go too.

**Cost.** Disks grow, and IDs expire later, for as long as a backup needs the oldest events, and for two minutes after one is killed. So a backup now fails if one write to its own disk takes five minutes. `288e0d4b` does not know the request, so the quarter still applies until version 18.

**Tests.** `a_backup_may_take_longer_than_the_retention` on real processes, and `a_backup_holds_the_horizon_until_it_has_moved_on_or_fallen_silent` in `shard`.
