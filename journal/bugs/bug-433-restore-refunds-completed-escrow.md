# Bug 433: a restore refunds a payment that had completed (open)

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A wallet was opened, and then paid from another shard. A backup cut the payee's shard before the opening, and the payer's after the debit. The restored cluster refunded that escrow by itself, for good.

**Cause.** Cuts are ordered only by the frames between shards, and not by what clients have seen.

**No fix has been tried.** Holding the credit back during a recovery would block its whole channel if the payee really never existed. It looks better to answer an opening only once the other shards have made the last cut, or to have `backup` cut again if its escrow pays a wallet that has been opened since.

**Test.** `escrow_for_a_wallet_that_the_backup_lacks_is_not_sent_back_during_a_recovery` is expected to fail.
