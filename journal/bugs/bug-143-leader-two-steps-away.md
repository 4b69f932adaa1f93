# Bug 143: a rebooted shard waited for a shard whose leader was two steps away

**How it showed.** In seed 940016637 of the simulator, at `cca095a`, a shard showed `awaits_shards` for as long as some cuts lasted. It could reach only seat 2 of the other shard.
Seat 2 could reach only seat 1, which followed the leader in seat 0. Seats 1 and 2 were a connected majority, and payments would have been relayed through them.

**Cause.** It came with the fix of [bug 102](bug-102-long-election-timeout-eats-the-grace.md). A shard answers through all its replicas, or through its leader and a majority, so the leader is always needed.
The replica that is asked passed the question on to its peers, and no further. A leader that it could not reach never heard of it, and that leader kept its place.

**Fix.** Each of those peers passes the question on to the leader that it follows, and the answer goes back the same way. Any connected majority includes a follower of a working leader, so two steps are enough.

**Test.** The story `a_leader_is_a_witness_although_only_its_follower_can_be_reached_through_a_third_replica` shows `awaits_shards` without the fix. The seed takes another course with it.

**Cost.** The question and the answer have one more field, in protocol 14. In a shard of five that has a leader, a question costs up to 15 more small messages. They need no new connection.

**Second reading.** It was read for a question that circles between two replicas which take each other for the leader. One that names a `via` is passed no further, and nothing was found.
