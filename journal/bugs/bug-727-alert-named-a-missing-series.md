# Bug 727: an alert named a series that servers of one replica lacked

**Found by** CI, in the probe `metrics_count_everything_once`.

**How it showed.** With a server for each replica, `/metrics` had no `tollgate_budget_used`, which `TollgateWalletsNearLimit` reads.

**Cause.** The fix of bug 565 left the series out for a server that has no such limit.

**Fix.** It is 0 there.

**Test.** That probe, unchanged.
