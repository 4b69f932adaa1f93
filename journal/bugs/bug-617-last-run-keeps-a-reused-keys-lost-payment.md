# Bug 617: the last run kept a reused key's lost payment, and refused the acknowledged one

**Found by** an independent tester of the recovery's fixes (a model). It is what the fix of [bug 584](bug-584-recovery-stopped-by-a-reused-key.md) has left.

**Steps.** There are two shards, with even wallets on shard 0.

1. Fund wallet 2 with 100, take a backup, and copy shard 0's folders while the cluster is stopped.
2. Pay 100 from wallet 2 to wallet 1, under the key `lost`.
3. Put the old folders back. Start with shard 1 paused, so that the halt is not yet known, and run `trust-disk` and `vouch`.
4. Pay 60 from wallet 2 to wallet 3 under the same key, at the fast tier. It is acknowledged as `debited`. Resume shard 1, and the channel halts.
5. Follow the runbook: export, restore the backup, and run `recover` and then `--past-gaps`.

**How it showed.** `2:lost` is now the 100 to wallet 1. The last run exits with 3, and says both `refused 2:lost` and `guessed 2:lost`, with no payee or amount, even in JSON. The runbook said that the lost payment's credit is the refused one, so an operator would have paid wallet 1 again, and never wallet 3. If the key pays again within its shard, the right payment is kept.

**Cause.** The second payment's debit has no end, since its channel has halted. `pass_gaps` in the recovery's `driver.rs` puts such debits (`self.late`) behind the payments that are known only by their credits, so the lost payment takes the ID first. The test of bug 584 has a debit that settled.

A lost refund took the ID in the same way, since those go before all lanes, and so did the rival of a torn split or of a recent debit.

**Fix.** The order no longer decides. Before the last run applies anything, it looks for IDs under which a lane has one payment and the credits tell of another. It refuses the second kind, unless the backup has it. That refusal names the payees and amounts. Others keep their words, which programs may compare.

**Cost.** The last run reads its input once more, if some debit that is not recent is lost.

**Test.** `test_a_reused_key_keeps_the_payers_payment_although_that_has_no_end`. It edits an export into this shape, and does not roll a shard back.
