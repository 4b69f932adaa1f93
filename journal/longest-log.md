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
[the promise](../docs/disks.md#what-a-trusted-disk-can-hide) has always allowed for. It still raises the floor by what it knows to be
committed, which costs nothing, since every honest majority holds that. Under `strict` no peer is ever left out.

**A wrong first version** also gave up on a peer whose log no longer reached back to ours. That was weaker than what it replaced: a
scenario in which only a replica that is far behind hears the fourth lost a commit, where the old code had waited. Such a replica now
passes its peers' requests on, and one of them makes the copy.

Copying at first began after one election timeout, in the middle of ordinary failovers. Logs grew between a pre-vote and the vote, and
384 of 20,000 failovers under jitter needed a second term, against 224 before. It now begins after four timeouts.

## A leader that is heard but commits nothing

Seed 5005179 of `it_does_so_however_long_a_snapshot_takes` committed nothing for 10 s. Of three replicas, the leader had a stuck disk. One follower was
log-only and took all its entries. The other heard the leader but was not heard by it, and so stayed 55 entries behind. That follower blamed the leader
for the stall and asked for pre-votes, which the log-only replica rightly refused. It never copied the longer log, because each of the leader's
heartbeats restarted the four timeouts. Had it not heard the leader at all, it would have copied the log and won.

| option | that seed's longest stall | verdict |
|---|---|---|
| Copy as soon as the leader is blamed | 1.5 s | Logs would again grow in the middle of ordinary elections, as described above |
| Count the four timeouts separately, from the end of the leader's lease | 2.5 s | It works, but adds a second measure of how long there has been no leader |
| **A heartbeat from a leader that is blamed restarts no wait** | 2.3 s | Chosen. Such a leader already counted as unheard for its lease and for the election timer |

The same wait holds back a candidate that has just failed or lost messages, so that now runs out during a stall too, as it does when the leader is dead.
Over seeds 0 to 9,999 of both liveness tests, the median and the 99th percentile of the longest stall moved by at most 10 ms, and no seed failed before or after.
The argument for safety never relied on the leader being gone. `a_follower_that_still_hears_a_stalled_leader_copies_the_longer_log_of_a_log_only_replica`
sets the case up without a seed.

## What this taught

The random test proved that a bare majority recovers by stopping every other replica first. That checked the promise in the one
arrangement where it held. A rule of the form "wait for the best that you have heard of" needs a way to get it from whoever has it,
and more replicas being up must never make a shard less available.
