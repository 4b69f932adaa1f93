# Bug 565: no alert fired when the memory budget refused wallets

**Found by** an independent tester (a model).

**How it showed.** With `--memory 1GiB` and four shards, every opening got `wallet_limit` at 28% of `wallets_max`. The status had no advice, and `TollgateWalletsNearLimit` could not fire.

**Cause.** The alert looked only at `wallets_max`. Neither a metric nor the status had the limit that the budget sets, and the status told of neither limit.

**Fix.** The metric `tollgate_budget_used` has the filled part of each server's budget, and the alert goes by that too. For either limit, the status warns from 80%, and has advice at 100%. `status --check` still passes then, because the remedy is a restart of each machine in turn, which waits for that check.

**Tests.** `test_the_status_and_a_metric_go_by_the_memory_budget`, `test_the_status_goes_by_wallets_max_too`, and a case in `tests/alerts.yml`.

**Cost.** One more series for each replica. Operators must load the alert rules again.
