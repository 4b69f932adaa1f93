# Bug 433: a restore refunds a payment that had completed

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A wallet was opened, and then paid from another shard. A backup cut the payee's shard before the opening, and the payer's after the debit. The restored cluster refunded that escrow by itself, for good.

**Cause.** Cuts are ordered only by the frames between shards, and not by what clients have seen.

**Fix.** `backup` reads the payee of each payment in its escrow from the running cluster. If that wallet has been opened or closed since its cut, it looks up how the payment ended. A wallet that was paid is added to the backup's books, which changes no format. One that was closed is closed there, unless it has been used since the cut. If any payment would still end differently, it takes a new checkpoint, and keeps the third as it is.
Our first fix cut again for every closing, and failed after five tries. A tester (a model) made 10 of 12 backups fail that way.
The second opened a wallet even if another payment in the escrow had come back from it, so a restore paid both. A further tester (a model) found that. Such a wallet now stays unopened, and if the third checkpoint has one, both payments come back.

| Option not taken | Why |
|---|---|
| Hold the credit back during a recovery | A payee that never existed would block its whole channel |
| Answer an opening only once all shards have made the last cut | One shard that is down would stop all openings |
| Always cut again | With steady openings and a slow path, 3 of 3 first backups showed the case |

**Cost.** The books of shards with escrow are read up to twice more.

**What remains.** Backups that an earlier release took are not amended, and a third checkpoint may not be in full. And another tester (a model) showed that a payment can stay in escrow until after the backup, if its two shards are cut apart. If its payee is opened or closed meanwhile, the backup cannot know. The restored cluster delivers its escrow before the operator can repeat that step, so the payment ends the other way. No money is lost or created.
A fix would hold all escrow back until the operator has repeated those steps, and so would add a step to every restore. It has not been tried. `so_does_one_whose_payee_is_opened_after_the_backup` is expected to fail.

**Tests.** `crates/cli/tests/cluster/backup_escrow.rs`. They replace an expected failure that asked the books alone for the first option above.

**A stuck payment.** An independent tester of the last change (a model) showed that one lookup which does not end, as between shards that are cut apart, now leaves that payee's whole shard unamended. A restore then sends back a third shard's completed payment, as `288e0d4b` would. Before that change, the payments ahead of the stuck one were amended. We kept it, since paying twice was worse. `amend` should go on with the payees whose payments have all ended. That has not been tried, and no test shows it.
