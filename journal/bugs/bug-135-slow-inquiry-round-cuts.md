# Bug 135: an inquiry got round broken paths too slowly

**How it showed.** It was found in a second reading of [bug 104](bug-104-first-start-on-a-starved-host.md), with 64 shards of five replicas. Two replicas of each shard reached their own peers, but no other shard.
Every shard had a majority with good paths, yet it took 22 s until all had heard each other. A power cut of the whole cluster needs the same answers as that first start.

**Cause.** Each asker tried one other path for each repeat, and repeats are 740 ms apart at that size. The time grew with the square of the number of shards.

**Fix.** Each shard that has answered by another path lets a repeat try four more. On a host that is merely slow, the first path mostly answers first, so few are added.

**Test.** `every_shard_is_heard_soon_although_two_replicas_of_each_reach_no_other` takes 4.8 s of simulated time, and took 21.8 s without the fix. With three such replicas it is 7.8 s in place of 68 s.
The tests that count connections pass unchanged.

**Cost.** More connections while paths are broken. The case of bug 104 had every leader within 24 s, both with and without this fix.

**Second reading.** It was read for a path that the wider repeats might skip for ever. Every seat of every unheard shard still has its turn, and nothing was found.
