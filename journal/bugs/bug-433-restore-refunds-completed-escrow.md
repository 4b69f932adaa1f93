# Bug 433: a restore refunds a payment that had completed

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A wallet was opened, and then paid from another shard. A backup cut the payee's shard before the opening, and the payer's after the debit. The restored cluster refunded that escrow by itself, for good.

**Cause.** Cuts are ordered only by the frames between shards, and not by what clients have seen.

**Fix.** A backup either has the end of a payment in its escrow, or names it as `in_doubt`. It waits for the last payment of each channel to end, and then reads the payees from the running cluster. If one has been opened or closed since its cut, it looks up how each of its payments ended.
The payee of a completed payment is added to the backup's books. A payment that came back is noted there, and the restored shard sends it back however its payee stands.

Books below version 18 cannot hold that note. There the wallet is left unopened, or closed unless it has been used since the cut. If a payment would still end differently, the backup takes a new checkpoint. It keeps the third, and names that payment. `even_below_version_18` is expected to fail.

**Three earlier fixes** changed only wallets. Independent testers (models) broke each.

| Fix | What broke |
|---|---|
| Cut again for every closing, and fail after five tries | 10 of 12 backups failed |
| Open or close the wallet | A restore paid both a payment that had come back and its replacement |
| Leave such a wallet unopened | Both came back, and the backup did not say so. And one stuck payment left its payee's whole shard unamended |

No single state of a wallet fits two payments that found it in different states, which is why the note is about the payment.

| Option not taken | Why |
|---|---|
| Hold the credit back during a recovery | A payee that never existed would block its whole channel |
| Hold all escrow until the openings and closings are repeated | It would pay what had come back before an opening. And a closing may need payments that need the held money |
| Answer an opening only once all shards have made the last cut | One shard that is down would stop all openings |
| Always cut again | With steady openings and a slow path, 3 of 3 first backups showed the case |
| Fail if a payment is in doubt | A partition or a halted channel would leave users without a backup |

**Cost.** The books of shards with escrow are read up to twice more, and each channel with escrow takes a lookup. A stuck payment delays a backup or an export by 10 s. That becomes 20 s for each 32 stuck channels if their payers' leaders have changed, since those lookups get no answer. Restored books keep their notes, of a few bytes each.

**What remains.** Backups that an earlier release took are not amended. And a payment in doubt ends the other way if its payee was opened or closed before it arrived, as another tester (a model) showed. No money is lost or created.
No restored cluster can know that end unless the operator states it. [`tollgate recover`](../recovery.md) now does, and has replaced the amending above.

**Tests.** `crates/cli/tests/cluster/backup_escrow.rs`.
