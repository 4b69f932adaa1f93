# Bug 661: an unapplied payment in an asset held up a rebooted shard

**Found by** the simulator, at seed 69 with `--cancels --groups --bounds --assets --statements` at `f21bd8ff`. A model traced it at that commit.

**How it showed.** Shard 3 had rebooted and elected a leader, and waited for shard 1, which had none. Shard 1's answers arrived, but none said that it had written the receipt which shard 3 had applied.

**Cause.** That payment lay in the unapplied end of one log. A replica guessed the receipts of such entries from their ops. But the books add the payer's asset to a receipt, so the guess had another hash for any asset but the default.
The entries were [applied to a copy of the books](bug-255-logs-that-cannot-be-compared.md#a-fix-for-refunds) only if they also had a credit from the asker.

**Fix.** The guess is gone. A replica that cannot find the receipt always applies the end of its log to a copy, unless it follows a leader that has committed in its term, which then answers itself.

**Why it is safe.** The answer still says that a receipt is written only if its hash matches, and the hashes now come from the books' own code. No message has changed, so it works at version 19.

**Test.** `a_payment_in_an_asset_that_no_disk_knows_to_be_committed_holds_up_no_other_shard`.

**Cost.** The end of a log is applied once more in a few more cases.
