# Bug 642: a recent forced payment put a wallet into debt, unnamed

**Found by** an independent tester of the recovery's fixes (a model).

**How it showed.** An issue funded a forced payment in a store's last 2.5 s, and only the payment's credit was shipped. After `recover --past-gaps` the payer, which had never owed, stood at -100. The report named no debt, and the exit code was 0.

**Cause.** A forced debit counts as funded whatever its payer has, and so is no loan of the recovery's.

**Still open.** Check the balances of the wallets that forced payments were taken from.
