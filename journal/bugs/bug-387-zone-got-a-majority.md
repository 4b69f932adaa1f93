# Bug 387: `expand` gave one zone a majority on the way

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Adding two machines to five put three of a shard's five seats in one zone for a while. The loss of that zone then stopped the shard.

**Cause.** The plan charged a crowded zone half as much as one move.

**Fix.** A route that gives a zone the majority, which it has at neither end, now costs more than any number of moves. Shards are still matched to their groups greedily, so this is no proof for every shape of cluster.

**Tests.** `no_zone_gets_a_majority_on_the_way_to_two_more_machines` in `local/src/placement/rebalance.rs`.

## With a dead machine

**Found by** an independent tester of that fix (a model). `shrink` of a dead machine put two of a shard's three seats on one machine for a while, in 7 of 12 shapes. That tester also saw, by reading, that `shrink` waits to fill other dead machines. An earlier one ran two `replace`s at once, which both gave a shard's seat to the same spare.

**Cause.** A dead seat goes first, but it kept the destination that another seat was to leave before it. The plan did not ask which machines were up, and no move looked at its destination again.

**Fix.**

- When a shard's moves change their order, they trade destinations. One that crowds nothing always exists, as `placement/reroute.rs` argues, and the shard still ends on the planned machines.
- While a machine that stays is down, `shrink` moves only the seats that must move, to machines that are up. It waits for a dead one only if a seat would otherwise share a machine, or give a zone the majority.
- A move fails, and says to run it again, if somebody else has made its destination riskier than planned. Two that both miss this have chosen the same port, which the leader refuses.

**Cost.** Such a `shrink` may leave the load uneven until the next `expand`. Two commands in the same instant can still fill one zone from different machines, and they then warn of it.

**Tests.** `no_machine_or_zone_is_crowded_whichever_seat_must_move_first`, and the three in `machines::crowding`.

## In `replace`

**Found by** an independent tester of the operator's tools (a model). `replace` without `--with`, beside a restart of 3 s, left two seats of a shard on one machine for good.

**Cause and fix.** Only `shrink` told the plan which machines were down. Both now do, so `replace` too can wait for a dead machine.

**Test.** `replace_waits_for_a_machine_that_is_down_rather_than_give_another_two_seats`.

## After an interrupted move

**Found by** the same tester. With one machine dead, a `move` was interrupted, and `shrink` then left two seats on one machine for good.

**Cause.** The plan finished that move, and then took the seat back. The second step was judged by where the seat was now, so it looked done and was put first.

**Fix.** Only a seat's first step can be put ahead of others.

**Test.** `shrink_after_an_interrupted_move_gives_no_machine_two_seats`.
