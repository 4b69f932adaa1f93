# Bug 45, in part: no command repairs a halted channel (no fix)

**How it showed.** Alice pays Bob 60 across shards. Her shard is then started on a copy from before that, and `trust-disk` overrides the evidence of his.
The channel halts, as it should, and halts again under every new leader. The expected failure `a_channel_that_has_halted_can_be_repaired` shows that no later payment crosses it.

**The cause.** The two books really disagree. Bob has 60 that Alice's shard never took, and the next receipt from there bears a number that his shard has already used.

**What was considered.** None of these was built.

| repair | why not |
|---|---|
| Open the channel at the payee's number | The 60 would have been created, and a resend of Alice's key would pay a second time |
| Debit the lost receipts again, from the payee's history | Alice may have spent the money since, and her key may have been used for another payment. Her shard may also have written new receipts under the old numbers |
| Take the credits back | They are final, and may have been spent on any shard |
| Have an operator write the difference off | It works, but it is a new kind of posting that changes the amount issued, on two shards at once. It needs an op, a command, a rule in the audit and a place in every export |

The first three break a promise about money in order to restore service, and only the ledger's owner can say who bears the loss. So the channel stays halted, which gives no wrong answer.
The way out is a restore, as [the runbook](../../docs/runbook.md#tollgatechannelhalted) says.

**Why no repair can keep the promises** is argued [with the other such cases](../no-fix.md#disks). `a_restore_and_a_replay_end_a_halt_and_reject_what_was_spent_twice` stages that argument with real processes:
160 are redeemed of 100. It then restores a backup from before the loss and replays the transfers. Every unit is conserved, the channel works, and the second spending is rejected.
A backup of the halted cluster itself is no way out, since it holds both sides of the disagreement.

**One case mends itself.** If the lost debits are sent again in their order, before any other payment to that shard, they make the very same receipts. The channel then never halts, and each is paid once.
`lost_debits_that_are_sent_again_before_any_other_mend_the_channel` shows that.

**A second reading** staged a lost debit and a lost credit, the reuse of the lost numbers before the shards talk, and restarts of either end. No key was credited twice, since the hashes of the receipts forbid it.
It found that a lost credit halted nothing ([bug 106](bug-106-lost-credit-went-unnoticed.md)), and that the audit, backups and exports misreported the loss ([bug 107](bug-107-torn-checkpoint-misreported.md)).
Both losses were also staged by hand with `--found`, on shared servers with three replicas a shard. The founded shard waited until it was overridden, and its channel then halted, also after a restart of every machine.
