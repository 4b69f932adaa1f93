# Bug 184: after a power cut, one broken path within one shard held up all the shards (open again)

**Why it is open again.** The fix below let a disk answer before it had claimed its seat, and a claim needs every path within the shard. Such an answer could [create money](bug-182-returning-disk-brings-a-credit-back.md),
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
