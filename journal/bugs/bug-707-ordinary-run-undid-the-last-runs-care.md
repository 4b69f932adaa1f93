# Bug 707: an ordinary `recover` applied what the last run would leave out

**Found by** an independent tester of the fixes to payrolls and the recovery (a model).

**How it showed.** A payment of a store's last 2.5 s lost its debit and its funding. `recover`, which the guide runs before `--past-gaps`, applied that payment's refund, or a forced payment of its money. So a merchant refunded a payment that was then rejected, and a wallet that had never owed was in debt.

**Cause.** The fixes of bugs [642](bug-642-recent-forced-payment-made-a-debt.md) and [646](bug-646-refund-without-its-payment.md) were in the last run alone, and so were their checkers.

**Fix.** An ordinary run stops a lane at a recent refund until its payment is applied. A recent forced payment needs its money while any earlier credit to its payer is not applied. Once all are, its debt is one that the lost cluster had too. To ask every such payment for its money was simpler, but an intended debt would then stop the lane of a whole store.

**Tests.** `a_recent_refund_stands_only_with_its_payment` now tries three orders of runs. `an_ordinary_run_forces_no_recent_debt_on_a_wallet_that_lacks_an_earlier_credit` and `an_ordinary_run_leaves_nothing_out_of_a_whole_store` are new.

**Cost.** Such a stop leaves the rest of that lane's last 2.5 s to the last run. An input with a recent forced payment is read once more, and the IDs of the payments to its payer from other shards are kept in memory.
