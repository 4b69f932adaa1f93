# Bug 48: three tests failed when a leader left a slow machine

**How it showed.** `shared::a_replica_whose_archive_fails_stops_alone_and_is_rebuilt` failed two runs of three on a machine that stuttered.
By reading, `one_server_and_then_all_are_killed_under_load_and_lose_nothing` and `a_cluster_grows_and_shrinks_without_being_felt_also_if_interrupted` could fail too.

**The cause.** The tests were wrong. With four shards or more, a leader whose machine is slower than the others [hands over](../slow-machines.md), and does not return for two minutes.
The tests demanded that one leader keep its term, or that seat 0 lead within 90 s.

**The fix.** Balancing stays on, and the tests allow for it only when they have evidence that it happened.

- The neighbour of the failed replica must keep its term unless its own counter says that it chose to hand over. A restart would reset that counter.
- Seat 0 must still lead again. If a log tells of such a handover, the test asks for its return, so that the last checks still come from its disk.
- After `expand`, every machine must hold a preferred seat, which is a new assertion. Each must also lead, unless a log tells of such a handover.

The product did not change, and nor did any limit, load or fault.

**A second reading** checked each changed assertion. Without the evidence of a handover each is as it was, and with it the tests still demand a leader for every shard, the same process, and no other stopped replica.
