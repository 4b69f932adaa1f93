# Bug 43, in part: two moves picked one port, and both hung

**How it showed.** Two operators moved seats of different shards to one machine at the same moment. Both were given the same port, and both commands waited until their timeouts (F8).

**The cause.** Each command took the lowest port that was free in its copy of the cluster file. Each shard commits its own moves, so nobody saw both.

**The fix.** A moved replica takes only a port whose number equals its shard's, modulo the number of shards. Two moves of one shard meet at its leader, which already refuses a clash.

**The test** is `placement::tests::moves_of_two_shards_that_are_planned_apart_never_pick_one_port`.

**The cost.** After moves a machine's ports are no longer adjacent, so a firewall must leave [a wider range](../../docs/operations.md) open.

**A second reading** ran the case again, and considered old cluster files and machines that share a host. Only one shard can choose a given port in either.
