# Bug 311: a shard's first leader served without reconciling

**How it showed.** A reading of the protocol found it, and a story showed it. Erin's shard paid Frank's, which paid Grace's. Erin's and Frank's then went back to before their first start.
Erin's had its first answers before the money reached Grace, and elected its leader afterwards. That leader served empty books, while Grace redeemed 80 that no shard had issued.

**Cause.** The fix of [bug 247](bug-247-founders-were-not-reconciled.md) left one exception: the leader whose term begins the log served without asking, since the first answers had covered its books.
But one round of answers does not hold at one moment, which is the very reason why a reconciliation asks twice. [Bug 265](bug-265-founder-broke-its-peers-promise.md) had already patched the same exception once.

**Fix.** The exception is gone, with its two flags. A founder is now bound to reconcile, so it also promises that to another shard, like any replica without a mark.
Removing only the exception, and not giving that promise, makes `nor_if_the_lost_term_is_before_the_first_that_it_knows` wait for shards that have no leader. With the promise, every story passes unchanged.

**Test.** `a_first_leader_does_not_serve_while_another_shard_records_a_commit_that_it_lacks`. Without the fix Erin's shard answers, and says that she has no wallet.

**Cost.** These are seconds from the start of `tollgate dev --shards 64` on a new folder until it is ready. Release builds ran alternately on four cores of a busy machine.

| layout | before | after |
|---|---|---|
| five shared servers | 3.6, 4.2, 1.5 | 2.1, 0.8, 1.8 |
| 320 processes | 7.9, 7.6, 8.1 | 8.5, 9.2, 9.2 |

So 320 processes start about a second later. With shared servers the difference is lost in the noise.

After `restore --unbalanced`, two shards whose books disagree now wait with `books_disagree` until an operator vouches for them, as they already did after every later reboot.
Recording the flag in the cluster file would have spared that step, but it would be an exception again, and one that a second restore from the same file inherits.

**Changed tests.** Two harnesses play the other shards, and answered only the first inquiry: those of `floods.rs` and of the consensus tests. They now answer the first reconciliation too.
`a_backup_of_a_halted_cluster_is_restored_only_on_an_operators_word` now demands `books_disagree` first, and the halt after `vouch`.
