# Bug 213: events are misdated while most of a shard's clocks are wrong (no fix)

**How it showed.** In the probe `most_clocks_being_wrong_misdates_nothing`, on `56f1807`. Two replicas of three had clocks that were a year ahead, and the shard's events, a checkpoint and a backup were dated a year ahead.
[retention.md](../../docs/retention.md#clocks) says so, but D79 makes no exception, and the known issues did not have it. With only the leader's clock wrong, all those dates were true.

**Cause.** A shard goes by the median of its replicas' clocks, since [bug 13](bug-13-clock-ahead-sticks.md).

**Fix.** [There is none](../no-fix.md#clocks).

**Test.** `the_time_is_right_although_most_clocks_are_wrong` is expected to fail, and so is the probe.
