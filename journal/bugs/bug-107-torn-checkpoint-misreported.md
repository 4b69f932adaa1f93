# Bug 107: the audit, backups and exports misreported a shard that had lost a commit

**How it showed.** One shard of two was started on an older copy, with `trust-disk`.

- If it gave the number of its lost receipt to another payment of the same amount, checkpoints counted as balanced. A backup then passed as sound, although its channel would halt after a restore.
- Otherwise the audit failed, but gave 0 for what was issued, for the final balances and for escrow.
- `backup` exited with 1, as if it had written nothing, and `export` with 0, although its files did not reconcile.

**Cause.** A cut had only the numbers and amounts of receipts. And the first torn channel ended the sum.

**Fix.** A cut has the receipts' hashes too, and a channel is torn if the two ends differ on the last that was applied. The sums leave out only the escrow of torn channels.
`backup` and `export` write their files, say what is wrong, and exit with 3.

**Tests.** `a_checkpoint_is_torn_if_a_lost_number_has_gone_to_another_payment_of_the_same_amount` and `the_audit_a_backup_and_an_export_say_what_a_loss_has_left`. Both were seen to fail without the fix.

**Cost.** A cut takes about 9 more bytes for each channel and each unsettled receipt, in protocol 14. No folder or backup changes. `export --from` reads its backup twice.

**A second reading** found that `restore` still took such a backup in silence, which is [bug 134](bug-134-restore-of-an-unbalanced-backup.md).

**Another reading** looked for an honest checkpoint that counts as torn, and found none. Each frame carries its sender's last cut, so at a checkpoint a destination is always between its source's last settled receipt and its last written one, and both ends chain the same bytes.

**At the largest sizes** the hashes did not fit a frame, which is [bug 157](bug-157-cut-larger-than-a-frame.md). Only the reply to a client carries a cut, so no message between replicas and no file was affected.
