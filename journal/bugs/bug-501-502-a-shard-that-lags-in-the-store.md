# Bugs 501 and 502: a shard that lags in the store

**Found by** an independent tester (a model).

One shard could not write to the store while others could, or had lost its majority. A restore took it for idle, or cut past it, so that it would not hold all the others back. Both were guesses at a log that the store did not have.

- **501.** A payroll's run is on its owner's shard, and no receipt ties its rows to it. The restore had the paid rows without the run, so another `--from` or another name paid them again.
- **502.** A sign of life was believed for 7 s. So `--at` a moment in those 7 s lacked that shard's payments, and said nothing.
- **A completed payment was refunded.** The store had its debit, but not its payee's opening or its end.

**The fix has three parts.**

1. A restore takes the last time that *every* shard has shipped, and a later `--at` is refused. A sign of life states the shard's own time, and only a leader with the lease advances it. It comes every 2 s, since the oldest one now ends the restore.
2. `recover` still goes on past a lagging shard, or one dead shard would cost the others their last hour. A payroll's hold now names its run, and `recover` adds each paid row that the run lacks. That also covers saved streams whose shards end at different times.
3. `recover` refuses a payment with no known end if its payee is unknown and that shard's log ends before the payment. The operator opens the wallet and runs it again, or passes `--past-gaps`. Until then the ID is unused.

| Option not taken | Why |
|---|---|
| The rows' shard records the run's commit | Every capture would carry a position. The cut would then drop the rows, and `recover` would bring them back without the run all the same |
| `recover` stops where the lagging shard does | It loses acknowledged payments of every healthy shard, so operators would always override it |
| Leave out the rows whose run is missing | Their payees may have spent the money since |
| Complete the payment, and open its payee | A mistyped payee would keep the money |
| A survivor ships its uncommitted entries | The last commits may be only on the disks that are lost |

**The price.** 64 idle shards write 2.8 million objects a day, where they wrote 1.4 million. After a long outage of one shard, the restore is as old as that outage, and `recover` has all the rest to do, in memory and with new times.

**Disasters.** Four shards of three ran the `market` mix at 500/s, beside payments to new wallets, in a development build on three crowded cores. Every process was killed, and each outcome after `restore` and `recover` was compared with what the old disks gave. None had changed in any run.

| 7 s before the disaster | outcomes | recovered | lost, and over 5 s old | the oldest lost, ms | refused |
|---|---|---|---|---|---|
| nothing | 7,900 | 0 | 0 | 887 | 0 |
| one shard lost its majority | 11,703 | 2,479 | 3 | 7,055 | 0 |
| one shard did | 11,525 | 2,545 | 6 | 7,021 | 2, for missing legs or ends |
| two shards did | 9,498 | 1,875 | 2 | 7,114 | 0 |

**What was left** is [bug 517](bug-517-rows-without-their-run.md), and a payment that was [completed although its payee had closed](../recovery.md#a-payment-whose-end-is-lost). The third part has since grown to every payment with no known end.

**Tests**, in `crates/cli/tests/cluster/store.rs`: `a_payroll_is_paid_once_although_its_runs_shard_could_not_ship`, `a_moment_just_after_an_idle_shard_has_failed_to_ship_is_refused`, `a_restore_has_nothing_that_is_later_than_the_end_of_any_shards_log` and `a_completed_payment_is_not_refunded_because_its_payees_shard_lags`.
