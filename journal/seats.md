# Fixed seats, and no configuration changes

**Problem.** An operator must be able to replace a dead machine or move a replica, under load.

| option | for | against |
|---|---|---|
| Raft's configuration changes: add a learner, promote it, remove the old one | never runs short of a replica; can change a shard's size | membership lives in the log, so an old disk has an old membership, and would ask the wrong peers for its floor. The [rejoining](rejoining.md) argument would have to hold across changing quorums. Not built |
| **Fixed seats.** A move gives the seat a higher *generation*, and its new holder starts empty | a move is the same event as a wiped disk, which must work anyway; quorums never change | the shard is one short until the newcomer has caught up; its size is fixed for life |

## The catch: the old process may still run

A restart ends the old incarnation. A move does not, and two processes that both vote for one seat
break every quorum argument. Fencing by the cluster file is not enough, since the file reaches
replicas at different times, and an old disk has an old one.

So generations are part of the protocol:

1. Every message carries the highest generation that its sender knows for *every* seat.
2. The receiver adopts them before reading on. It drops what comes from a lower generation, and when a
   seat's generation rises it discounts that seat's acknowledgments and gives up any candidacy.
3. They are synced before the next vote, acknowledgment or report leaves, and ahead of any entry that came with them.

The newcomer counts only once it has a floor. That takes either an entry committed without its seat,
whose append brought the new generation to a majority, or a report from every other seat. Either way,
a majority that leaves the seat out has the generation on disk. Any quorum with the old process in
it includes one of them, and that one's own vote or acknowledgment strikes the old process out.
What the old process helped to commit before then is below the floor.

Carrying only the sender's own generation would not do: a peer that never meets the newcomer would go
on counting the old process. Five small integers cost five bytes a message.

One more hole showed on paper. The old machine, restarted with the *new* cluster file, would take
itself for the newcomer. So a folder records the generation that wrote it, and an intact folder of a
lower generation stays silent. A copy of it may seed the newcomer, as a doubtful disk.

## Evidence and limits

In the seeded test the replaced process runs on, restarts, and is often the only holder of the seat
that some peers can reach; peers are given the new file late or never. The totals are in
[rejoining](rejoining.md).

- Without the fence only 1 seed in 1,500 failed, because terms and log comparison stop an old process in most
  cases anyway. A scenario now tests the fence directly.
- Without "gives up any candidacy" no random seed fails: a candidate that has not heard of the generation
  also lacks the floor's entry, and is refused for that. The exceptions that we can think of need a
  snapshot or an operator's override, so the rule stays. A scenario tests that such a vote elects nobody.
- A wrong guess: a scenario expected the old process always to learn that it was replaced. It does
  not once everyone has the new address. It is then harmless, but runs until it is stopped.
- Two processes with the same seat *and* generation were not told apart from a restart, and any cluster file could
  give out a generation. Both were defects; [seat-authority](seat-authority.md) tells how they were fixed.
