# Bug 335: a follower that is cut from its leader does not help with a reconciliation (open)

**This is open.** It is an outage, and loses nothing.

**How it showed.** Seed 1050030096 failed the liveness check at `35f56a4a`, in a run of 100,000 seeds. Shard 0 had rebooted and elected seat 0, which had yet to hear from shard 3.
Seat 1 had a path both ways to the connected majority of that shard, but none to its own leader. Seat 4 reached only replica 3.2, which could not hear its peers and so gave a single answer.
Seats 1, 2 and 4 were a majority and reached each other, yet the shard showed `awaits_shards` until the network was healed 10 s later.

**Cause.** A follower asks the other shards only while a peer says that it waits (`is_waiting` in `Progress`). In a reconciliation only the leader says so, and the followers do not pass that on.
Seat 1 got 109 reports of progress from seats 2 and 4, and no question of its own reached shard 3. Nor could it replace the leader, which a majority still followed.

This differs from [bug 136](bug-136-one-way-paths-to-a-witness.md), where the missing relay is within the shard that is asked.

**It is no regression.** The seed passes at `b86fd7a2`, but the story below fails there in the same way.

**Test.** `even_if_that_follower_is_cut_from_the_leader` is expected to fail, and still waits after 60 s. It passes without the cut between leader and follower, or once the network is mended.
Vouching for the two followers alone did not make the shard serve. The simulator does not excuse this wait, so a new seed may run into it.

**Why it is left.** It was found after the last change to the code, and it is rare. No fix was tried. A follower could pass on that its leader waits, if that word dies out with the leader.
Otherwise the followers would keep each other asking, and a deposed leader's reconciliation could displace its successor's.
