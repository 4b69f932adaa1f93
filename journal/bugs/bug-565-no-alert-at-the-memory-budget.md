# Bug 565: no alert fires when the memory budget refuses wallets (open)

**Found by** an independent tester (a model).

**How it shows.** With `--memory 1GiB` and four shards, every opening gets `wallet_limit` at 28% of `wallets_max`. The status is healthy and has no advice, and `TollgateWalletsNearLimit` cannot fire.

**Cause.** The alert looks only at `wallets_max`. Neither a metric nor the status has the limit that the budget sets.

**Test.** `test_the_status_or_the_alert_tells_that_the_memory_budget_refuses_wallets` in `tests/test_open_bugs.py`, an expected failure.
