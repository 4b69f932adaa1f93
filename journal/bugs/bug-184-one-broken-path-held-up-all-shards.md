# Bug 184: after a power cut, one broken path within one shard held up all the shards

**How it showed.** After a power cut, two replicas of Bob's shard could not reach each other. They could neither meet nor claim their seats, so their answers did not count, and every other shard waited.

**Cause.** Reports went only by the direct path.

**Fix.** From version 18, a replica without a leader that has not heard a peer for an election timeout also sends its reports through the others. No rule for claims, floors or answers is relaxed, and the shard with the broken path now serves too.
A process that is met through a third replaces another, or is replaced, only by one that names it as its predecessor, and no piece of a snapshot is taken from its seat until it is heard directly. [The argument](../recovery-argument.md#meeting-through-a-third-replica) has the reasons.

**What failed.** At first every report was relayed. Each copy was answered, so twins multiplied them, and the random tests of consensus did not end. Now one greeting and one answer go to each peer in half a heartbeat.

**Cost.** A new message, and more reports while a shard has no leader and a peer is silent. A report passes through only one replica, and version 17 waits as before.
The wait had also saved a commit by chance, if all of the payer's disks had gone back while the only disk with the credit was out. That commit is now lost as it is on a sound network, and the returning disk is known as superseded.

**Tests.** The three expected failures are ordinary tests: `a_shard_serves_within_10_s_of_a_power_cut_although_two_replicas_of_another_cannot_meet`, `one_broken_path_within_a_shard_holds_up_no_shard_after_a_power_cut` and `a_broken_path_to_a_log_only_replica_holds_up_no_shard_on_other_servers`.
New are `a_process_that_is_met_through_a_third_keeps_its_predecessor_out`, `a_replica_may_restart_again_behind_a_broken_path` and `a_disk_that_returns_after_a_claim_by_a_detour_brings_no_credit_back`.
Stories that used the broken path to hold up a claim now run on version 17, and `nor_until_every_peer_has_synced_that_claim` holds it up on 18 with a slow disk.

## Earlier attempts

**Why it was opened again.** The fix below let a disk answer before it had claimed its seat, and a claim needs every path within the shard. Such an answer could [create money](bug-182-returning-disk-brings-a-credit-back.md),
which is worse than an outage that `vouch` ends. So it no longer counts, and the two stories below are expected to fail. `vouching_ends_the_wait_for_a_shard_with_a_broken_path` shows the way out.
The naming of processes below has been removed, with its three tests. It helped only a shard with a majority of marks, which must now [answer through a leader](../../docs/disks.md#reconciliation). What is left to try is a claim that needs no direct path.

**Since reconciliation.** Such an answer could no longer make a shard serve created money. But without the claim, the disk that is put back is not known for a superseded one. Its credit commits, and its shard stops with `books_disagree`, which takes a restore.
With the claim it stops before that, and an empty disk mends it. The stories `an_empty_disk_is_no_witness_until_it_has_claimed_its_seat` and `a_disk_that_returns_after_an_old_one_has_answered_without_a_claim_brings_no_credit_back` also keep the debit by this very wait.
Until the true disk returns, the second has the same disks and messages as this bug's stories. So the wait stays.

**How it showed.** The fix of [bug 165](bug-165-witness-had-not-met-its-leader.md) caused it. After a power cut of the whole cluster, two replicas of Bob's shard could not reach each other. A fault in one direction was enough.
His shard could elect no leader, and its answers did not name the same processes. So every other shard waited for it, until an operator vouched.

**Cause.** A meeting served two purposes. It showed that the peer's earlier process was dead when the replica answered, and it kept that process's last messages out. Neither needs a direct path.

**Fix.** A replica without a floor also names a process that only a peer has met, as that peer's report shows. The process had then started before the answer, so its predecessors were dead.
Such a replica takes no leader's entries yet. If it has still not met the process when it gets its floor, it takes a new incarnation. No dead process can have addressed that, and the living ones learn it in a round trip.
A replica that has asked for a snapshot names only what it has met, since the pieces of a snapshot bear no incarnation.

**Tests.** `a_shard_serves_within_10_s_of_a_power_cut_although_two_replicas_of_another_cannot_meet`, which was expected to fail, passed with this fix. The story `one_broken_path_within_a_shard_holds_up_only_that_shard_after_a_power_cut` breaks one direction.
`a_replica_that_has_named_a_process_takes_no_late_entry_from_its_predecessor` fails without the new incarnation. The stories of bugs 160 and 165, and the test of bug 128, pass unchanged.

**Cost.** No message changes. A replica that takes a new incarnation looks to its peers as if it had restarted, so those that still wait may begin their grace or their inquiry again.

**What is left.** The shard with the broken path still waits, as it did before bug 165, since a floor from all peers needs them all to have met.
It also still holds the others up if no third replica reaches both ends, or if one end has asked for a snapshot (as a log-only replica does at once on a server of its own), already has a floor, or has met an earlier process of the other.

**Second reading.** The new incarnation is taken once at most, before any vote or acknowledgment, and keeps the tiebreak of the claim. So it neither flaps nor makes a second holder.
The random tests of consensus were run on 600 other seeds with every replica naming processes at every step. Incarnations changed 28,009 times, and no promise was broken.
A replaced process is not named, since the report must know of the latest holder. But naming had two gaps, which are [bug 197](bug-197-named-before-it-was-read.md) and [bug 198](bug-198-predecessor-outran-the-floor.md).

**A later attempt.** Answers were counted although two replicas had not met, and although a disk with no evidence against it had not claimed its seat. Two of the three expected failures then passed.
But four other stories failed, since a replica rejoined without a commit which the wait had saved. Among them were `a_witness_that_has_not_met_a_peer_may_yet_copy_a_credit_from_it`
and `a_disk_that_returns_after_an_old_one_has_answered_without_a_claim_brings_no_credit_back`. So it was undone. A claim that a third replica relays was only weighed, since it needs the naming of processes again, with its bugs 197 and 198.
