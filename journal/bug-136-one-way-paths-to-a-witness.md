# Bug 136: after a reboot, a shard waits for one to which all its paths are one-way

**This bug is open.**

**How it showed.** It was found in a second reading of [bug 102](bug-102-long-election-timeout-eats-the-grace.md). Only seat 2 of one shard could send to another, and only its seats 0 and 1 could receive from there.
Payments were relayed over those paths. After a reboot, the first shard showed `awaits_shards` for as long as the cuts lasted. Before the fix of bug 102 it would have served after the grace.

**Cause.** An answer goes back the way that its question came, so some pair of replicas must reach each other both ways. Relays are found only between leaders.
The search for such a pair is also slow if there are very few. With 64 shards of five, of which only one replica each reaches the others, it takes 15 s.

**What was tried.** An asker that had tried every path to a shard in vain asked for the answers to be sent from each of its replicas to each of the asker's. That made the story below pass.
But an asker cannot tell a broken path from a late or slow host, so it brought back the connections of [bug 104](bug-104-first-start-on-a-starved-host.md). In a second attempt, a witness did so only if the same asker had first asked it 2 s before.
The table counts the connections and messages of the inquiries with four of 64 shards of five replicas, which start 20 s after the rest. It is from simulated time.

| delay between shards | as it is | first attempt | second attempt |
|---|---|---|---|
| none | 546 and 4,752 | 6,006 and 70,092 | 546 and 4,752 |
| 3 s | 4,948 and 46,170 | 6,037 and 704,047 | 6,037 and 104,250 |

**Why it is not fixed.** The second attempt needs a timer in the witness and two more ways for an answer to travel, and it doubles the messages of a host that is already starved. Nor does it end the bug.
The shard still waited if the replica that can be asked reached the one that can answer only through a third, and the 15 s were unchanged. A whole fix would need the route discovery that links have, before there are leaders.
The wait loses nothing, its status names the other shard, and `tollgate vouch` ends it.

**Test.** `a_shard_serves_after_a_reboot_although_its_paths_to_another_are_all_one_way` and `every_shard_is_heard_within_10_s_although_only_one_replica_of_each_reaches_the_others` are expected to fail. The simulator's check of liveness excuses this wait, in `lacks_a_witness`.
