# Bug 125: a floor was lowered after a second rollback, without asking the other shards

**How it showed.** It was found in a second reading of [bug 102](bug-102-long-election-timeout-eats-the-grace.md). The leader of a shard of three committed an entry with one follower, and its volume went back across a reboot.
Two replicas still had marks, so it took its floor from their reports, and rightly asked no other shard. Before it had copied the entry, the follower's volume went back too.
The follower waited for the other shards. But the former leader lowered its floor, joined, and elected a leader without the commit, although another shard could have told of it.

**Cause.** The other shards were needed only for a replica's first floor. A floor from reports is worked out again and again, and the lowest stands.

**Fix.** Under `strict`, a lower floor needs the other shards whenever a first one would.

**Test.** `a_floor_is_not_lowered_after_a_second_reboot_until_the_other_shards_have_answered`. Without the fix, a leader lacks a commit. It also shows that the floor is still lowered if nobody knows better.

**Cost.** None beyond the wait that the second reboot causes anyway.

**Second reading.** The same steps with `strict = false` still lost the commit, which is [bug 150](bug-150-floor-lowered-unasked-without-strict.md).
