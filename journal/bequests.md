# Bequests: a move that costs no fault tolerance

**The problem.** A new holder needs a floor, and only a majority of the *other* seats could give one. So a shard of three stopped if one of those died as a seat changed hands ([bug 447](bugs/bug-447-death-during-a-move.md)). A shard of five stopped if it lost a zone with two.

Call the leader L, the other follower F, the old holder O and the new one N. The majorities {L, N} and {F, O} share no seat. So N may count beside one survivor only if O can no longer count beside the other, and only O can promise that.

| design | why not, or why |
|---|---|
| Trust N's disk once it has the seat | It was built, and lost a commit that L had made with O alone |
| L stops counting O when it proposes the move | It cannot commit the move if F dies, so the moment only comes earlier |
| L commits nothing after the move with O | A later leader must, to commit the move at all. F cannot tell whether one has |
| Joint consensus, with N as a learner | Membership would live in the log, and [rejoining](rejoining.md) would have to hold across changing quorums |
| N runs beside O under another name, and takes over its state | The two have one address, so it needs a second network. O's disk would still have to be fenced |
| **O resigns, and the other seats keep its word for N** | Chosen. It takes two messages, and no stored form changes |

## The steps

1. The joiner names its process to the other seats, which tell O.
2. Once the move has committed, O stops voting and acknowledging, and marks its own disk as doubted. It then sends a *bequest*: its term, or [its bound on forgotten ones](bugs/bug-526-holder-that-could-not-resign.md), the end of its log, and the heir's name.
3. The others withhold the move until each has the bequest and that log, since the news would stop O. If L is dead, F copies the log from O. A silent seat is waited for two election timeouts.
4. N asks for a floor as before. If it has none after half a second or a second, it takes the bequest's, from peers that make a majority with it.

The argument is at the top of `consensus/src/consensus/recovery/bequests.rs`. Three choices keep it short.

- **A resigned holder is a doubted disk.** Every rule about votes, echoes, witnesses and restarts already knows those. It may even rejoin, by a claim, which voids the bequest.
- **The heir is a process.** A bequest to a disk could be used again after that disk was wiped, and would then hide its own promises.
- **It is a fallback.** An heir that made no claim would be quicker, and would need no guard against twins. But every ordinary move would then rest on the new argument, where now only one with a death does.

## What it costs

A move takes one more sync on O, and a heartbeat or two. After a death in that moment the shard waits for a second or two.

The bequest is only in memory, so it covers one failure. If the survivor or N also restarts in that moment, the shard waits for the dead machine, as it did before.

**A seat counts as a bad disk from the resignation on,** and no longer from the moment at which the move is saved. Two stories rolled a follower back past a write that it had acknowledged, just then, and ended with a doubted majority. They meant to lose only unsynced writes, and now do.
We tried to spare O the doubt, and could not: F and N may have committed before F went back, and L and O cannot tell.

## What was run

The story `a_shard_outlives_any_minority_at_any_moment_of_a_move` kills each minority at 14 moments, 30 ms apart. In `consensus`, a random test has holders resign under every fault, and then cuts the shard between the old holder and the heir. Three planted bugs break one step each. One of them was missed at first, because no peer in its test ever answered the heir.

On real processes, 32 shards of three grew from three machines to six, and an old machine was killed just as a seat arrived. With `f6c168bc`, one or two shards were still without a leader 9 s later in 4 runs of 7. With bequests none was in 14 runs.
In six of the last seven, some heir took from 0.6 to 1.3 s to join, where the others took about 0.1.
