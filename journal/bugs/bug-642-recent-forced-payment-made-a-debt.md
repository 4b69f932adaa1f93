# Bug 642: a recent forced payment put a wallet into debt, unnamed

**Found by** an independent tester of the recovery's fixes (a model).

**How it showed.** An issue funded a forced payment in a store's last 2.5 s, and only the payment's credit was shipped. After `recover --past-gaps` the payer, which had never owed, stood at -100. The report named no debt, and the exit code was 0.

**Cause.** A forced debit counts as funded whatever its payer has, and so is no loan of the recovery's.

**Fix.** The last run reads the balance of each wallet that a forced payment has debited, if that payment is recent, its debit is lost, or the input has a gap. It names those that are beyond their overdraft as `in debt`, and exits with 3. It cannot tell an intended debt from one whose funding is lost, so it names both.

**Still open.** The payment is still applied, because a shard cannot be asked to apply a forced payment only if it has its money. The debt stays unnamed if the payment is older and recorded, and its funding was lost with the end of another shard's events, which leaves no gap. An ordinary run names no debts.

**Test.** `the_last_run_names_the_debt_that_a_recent_forced_payment_leaves`. What is still open has no test.

**Cost.** One bulk read of those wallets' balances.
