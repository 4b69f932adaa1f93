# Bug 136: after a reboot, a shard waits for one to which all its paths are one-way

**This bug is open.**

**How it showed.** It was found in a second reading of [bug 102](bug-102-long-election-timeout-eats-the-grace.md). Only seat 2 of one shard could send to another, and only its seats 0 and 1 could receive from there.
Payments were relayed over those paths. After a reboot, the first shard showed `awaits_shards` for as long as the cuts lasted. Before the fix of bug 102 it would have served after the grace.

**Cause.** An answer goes back the way that its question came, so some pair of replicas must reach each other both ways. Relays are found only between leaders.
The search for such a pair is also slow if there are very few. With 64 shards of five, of which only one replica each reaches the others, it takes 15 s.

**Why it is not fixed.** No fix has been tried. Sending each answer over every path would do, but an asker cannot tell a broken path from a slow host, and there that would bring back the connections of [bug 104](bug-104-first-start-on-a-starved-host.md).
Trying one way back at a time would avoid that, but there are 125 combinations for each asker and shard. The wait loses nothing, its status names the other shard, and `tollgate vouch` ends it.

**Test.** `a_shard_serves_after_a_reboot_although_its_paths_to_another_are_all_one_way` is expected to fail. The simulator's check of liveness excuses this wait, in `lacks_a_witness`.
