# Bug 447: one death just as a seat changes hands stops a shard of three (open)

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** One of three machines was killed during `expand`. In 2 of 8 runs with 64 shards, one shard had no leader until that machine returned. `lost` and `shrink` refused. Nothing was lost.

**Cause.** A move fences the old holder out before [the joiner](../joiners.md) may vote. The joiner has no log, so it needs a leader or every peer. That takes 65 ms in the median, and 64 shards have many such moments. A shard of five has a majority to spare.

**An attempt** trusted a joiner's disk once it had the seat, as `trust-disk` does. The expected failure passed. But a leader commits with the old holder until it has saved the move, so the other survivor may lack a commit. In a test of consensus, the trusted disk then elected it, and the commit was lost. Three of 1,000 seeds also failed, with needless reverts. It was taken out.

These were weighed, and not built:

| design | why not |
|---|---|
| A leader stops counting the old holder when it proposes the move | It cannot commit that move if the third replica dies, so the moment only comes earlier |
| The old holder gives the new one its floor, and lends its log | It must run on after it is fenced out, and give that floor only once, or an emptied new holder could forget its own acknowledgments. That needs new messages |
| Joint consensus, with the joiner as a learner | It is the known cure, but the argument for rejoining would have to hold across changing quorums |

**Tests.** The story `a_shard_of_three_outlives_its_leader_just_as_a_seat_changes_hands` is expected to fail. The one before it passes with a later death, and with five seats. `a_new_holder_does_not_elect_a_follower_that_lacks_what_the_old_one_helped_to_commit` in `consensus` is the case that a fix must keep.
