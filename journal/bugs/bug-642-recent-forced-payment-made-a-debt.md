# Bug 642: a recent forced payment put a wallet into debt, unnamed

**Found by** an independent tester of the recovery's fixes (a model).

**How it showed.** An issue funded a forced payment in a store's last 2.5 s, and only the payment's credit was shipped. After `recover --past-gaps` the payer, which had never owed, stood at -100. The report named no debt, and the exit code was 0.

**Cause.** A forced debit counts as funded whatever its payer has, and so is no loan of the recovery's.

**Fix.** A recent forced payment is first sent after `Recovered::Unforced`, with which the leader takes it only if it has its money. When nothing more fits, it is forced if the lost cluster had that debt too. That is sure if its debit is recorded, its lane has no gap, and no payment to its payer is left out or refused, since the lane then shows all that the wallet had. Otherwise it is left out and named.

An older forced payment always stands. The last run names its payer's debt if its debit is lost or the input has a gap, and it also names that of a recent one. Any run names such a debt if a payment to that wallet is left out or refused. It then exits with 3.

**Tests.** `a_recent_forced_payment_makes_only_a_debt_that_its_lane_proves` and `the_last_run_names_the_debt_that_a_recent_forced_payment_leaves`.

**Cost.** A recent forced payment whose debit is lost is left out if it is short, although its debt may have been intended. Each recent one that is short takes a few more rounds of requests. The debts take one bulk read.
