# When the longest log is on a replica that cannot lead

**The problem.** After a power cut, three intact replicas of five waited for ever because a fourth was up. A restarted replica
takes the longest log that it hears of as its floor, and votes for nothing shorter. The fourth had one more entry, and could not win:
its folder was a copy, or it reached only one of the others. Killing it cured the shard.

| option | verdict |
|---|---|
| Take the floor from the best majority, and ignore the rest | Loses a commit that used to be kept: one that the fourth holds, and that a disk among the three has forgotten without a trace |
| The same, but honour what the fourth knows to be committed | The last commits before a power cut are the very ones that no disk knows to be committed |
| Let a doubted replica lead, without counting its own vote | Safe, but no help if it is half-connected |
| **With no leader, copy the better log** | Chosen. Nobody's floor is lowered, and one of the three then wins with that log |

## Why it is safe

Raft's safety rests on two facts, and a copy keeps both.

1. **Every log is a prefix of the log of the leader of its last term.** A replica takes entries only after a position that both logs
   hold, so its log becomes a prefix of the peer's. An old copy of a folder is such a prefix too.
2. **A replica keeps every entry that it has helped to commit.** It copies only from a log that ranks above its own. If both end in
   one term, it only appends. Otherwise the peer's ends in a later term V, and what is replaced is missing from the log of V's leader. So
   it was not committed before V. Nor did this replica help to commit it later, for then its own log would end in V or later.

The copy is acknowledged to nobody, so it commits nothing. If it replaces entries that were acknowledged to the leader of the present
term, the replica first moves to the next term, so that this leader never counts on them. And a replica copies nothing until it has
its floor, because its log as it was found is what its peers' evidence is compared with.

## A peer that sends nothing

A peer that is heard but cannot hear can never be copied from. After a grace it counts as cut off, which
[the promise](../docs/disks.md#what-the-default-cannot-detect) has always allowed for. It still raises the floor by what it knows to be
committed, which costs nothing, since every honest majority holds that. Under `strict` no peer is ever left out.

**A wrong first version** also gave up on a peer whose log no longer reached back to ours. That was weaker than what it replaced: a
scenario in which only a replica that is far behind hears the fourth lost a commit, where the old code had waited. Such a replica now
passes its peers' requests on, and one of them makes the copy.

Copying at first began after one election timeout, in the middle of ordinary failovers. Logs grew between a pre-vote and the vote, and
384 of 20,000 failovers under jitter needed a second term, against 224 before. It now begins after four timeouts.

## What this taught

The random test proved that a bare majority recovers by stopping every other replica first. That checked the promise in the one
arrangement where it held. A rule of the form "wait for the best that you have heard of" needs a way to get it from whoever has it,
and more replicas being up must never make a shard less available.
