# Bug 203: a backfill stalled if the peer's log began at a fetched snapshot too

**How it showed.** By a second reading of [bug 195](bug-195-parted-log-without-a-lineage.md), and then in a test. In a shard of five, the leader and one follower each had a log that began at a fetched snapshot, beyond the complete index that they knew.
The third replica's log ended between the two snapshots, and the shard needed it. Nothing was committed until that replica had fetched a snapshot as well. Nothing was lost.

**Cause.** A backfill needed one peer with every entry from the complete index to the leader's snapshot. The shorter log's holder might know a higher complete index, which would do, but since bug 195 it no longer answered.
If it knew none, the stall was there before that fix too.

**Fix.** A peer whose log begins within the wanted stretch answers from its own beginning. The leader puts that copy in front of its log, and then asks for what comes before, which the shorter log has.
As before, a copy is used only if it connects and ends in the position at which the leader's log begins.

**Tests.** `a_leader_feeds_a_follower_from_a_peer_whose_log_begins_at_a_snapshot_too` and `and_it_copies_what_comes_before_that_snapshot_from_another` in `crates/consensus`. Both fail without the fix, and the first passed before the fix of bug 195.
They make the two disks by dropping records, so no run has reached this state by itself.

**Cost.** The limit on a copy's memory holds for each such stretch, so a leader may hold one for each peer.

**Second reading.** Nothing broke. A model ran the leader's side against 100,000 sets of peers with short, trimmed and parted logs and with slow, lost and repeated answers, and again with stray chunks. No entry of another history entered,
and the copy ended in all 69,000 sets in which one peer had every entry beyond the highest complete index that any knew. Both tests passed in 200 runs with other seeds, chunks of one entry, little memory and slow reads.
A peer that answers from a later beginning discards the copy so far, but each such answer moves it forward. The model was not kept.
