# Bugs 501 and 502: a shard that lags in the store (open)

**Found by** an independent tester (a model).

Both need one shard that cannot write to the store while others can. A restore takes such a shard for idle, or cuts past it, so that one shard cannot hold all the others back.

**501.** A payroll's run is on its owner's shard, and no receipt ties its rows to it. If that shard has not shipped the run, a restore has the paid rows without it. The same file with another `--from` or another name then pays again. A fix needs the rows' shard to record the run's commit, as it records that of a receipt.

**502.** An idle shard writes a sign of life every 4 s, and a restore believes it for 7 s. So `--at` a moment in those 7 s succeeds without that shard's unshipped payments, and says nothing. A fix would believe the sign only as far as a later object confirms it.

**The same lag can change an outcome.** A shard that loses its majority can lack its last 20 to 50 ms in the store, however long ago that was. In one of five such trials, a completed payment was restored as refunded. That has no test yet.

**Tests.** `a_payroll_is_paid_once_although_its_runs_shard_could_not_ship` and `a_moment_just_after_an_idle_shard_has_failed_to_ship_is_refused` are expected to fail.
