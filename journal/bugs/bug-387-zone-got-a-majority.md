# Bug 387: `expand` gave one zone a majority on the way

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Adding two machines to five put three of a shard's five seats in one zone for a while. The loss of that zone then stopped the shard.

**Cause.** The plan charged a crowded zone half as much as one move.

**Fix.** A route that gives a zone the majority, which it has at neither end, now costs more than any number of moves. Shards are still matched to their groups greedily, so this is no proof for every shape of cluster.

**Tests.** `no_zone_gets_a_majority_on_the_way_to_two_more_machines` in `local/src/placement/rebalance.rs`.
