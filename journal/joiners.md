# A replacement that copies first

## The problem

A [move](seats.md) gave the seat to an empty replica, so the shard was one replica short for as long as its history took to copy. That is
tolerable for a dead machine. But growing from ten machines to twenty is 160 moves of healthy replicas, and each would have spent seconds or minutes short for no reason.

## How the copy is made

| option | verdict |
|---|---|
| Raft learners, promoted by a configuration change | The shard is never short. But membership would live in the log, and the [rejoining](rejoining.md) argument would have to hold across changing quorums. Not built |
| The command copies a folder, as a backup does | No change to the replicas. But the data would pass through the operator's machine, the new machine would need a way to receive it, and an interrupted copy would leave no trace in the cluster. Not built |
| The new machine fetches as a client | It would need a token that can read every wallet, and something would still have to tell it what to fetch. Not built |
| Move at once, and rely on [log-only](far-behind.md) replicas | It counts toward commits within moments, but it has no vote and no history until the copy ends. This remains the path for a dead replica |
| **The shard commits a *joiner* in the cluster file** | Chosen. The entry tells the machine to start it, lets the network admit it, and shows a second run of the command what has begun |

A joiner is an ordinary `Replica` whose consensus is not polled. It uses the fetch and the loans that a replica which is far behind uses. Its folder has a snapshot and no log,
which storage already calls a lost disk, so no rule about evidence changed. The move that follows is the old entry, with one more condition.

**It keeps running when it gets the seat.** Stopping it and loading its folder again would have been simpler, but a start reads the snapshot and verifies the archive, and with a process for each replica
it waits for the supervisor too. So from the beginning it has the seat's name, folder and port on its own machine. The other replicas need a second name for it, and use a seat number that no seat has.
Its claim has no seal, because a replica that had missed the entry would otherwise take it for the holder.

**The leader decides when.** The joiner reports its copy ten times a second. If the command made that decision, an interruption would strand finished copies, and its view of who has caught up
would be a round trip old. A leader whose own seat has a joiner hands over at once, and no leader hands over to such a seat.

A copy that had to wait for another replica may be within the log and still take seconds to replay. A fixed limit on how far behind it may be would never be met on a very busy shard.
So the leader takes any copy within its log that is under three seconds old, and asks for a new one otherwise, unless hardly anything has happened since.

## Where the seats go

`expand` and `shrink` ask the [planner](placement.md) for the groups of a new cluster, and match shards to its rows, cheapest first. We expected to need an optimal assignment.
The greedy one takes 160 moves for each doubling or halving, which is the least possible, and also when it is interrupted after every seventh. Going from 10 machines to 13 takes 108, where 74 would fill the new
machines: the rest keep the groups regular. Two seats cannot trade machines without sharing one for a while, so such a shard keeps its leader, and the leaders may be uneven by one.

## What it costs

These runs were on one overloaded machine with TLS, from ten shared servers to twenty. They say nothing about punctuality.

| | |
|---|---|
| 8 shards of 625,000 wallets, 6,250 transfers a second | 20 moves in 47 s. A copy took 7 to 11 s. Nothing was refused or reverted |
| 64 shards of 20,000 wallets, 10,000 transfers a second | 160 moves in 14 s. Nothing was refused or reverted |
| from getting the seat to having caught up, in that run | 65 ms in the median, and 331 ms at most |
| a server's main thread, for each change to the cluster file | about 2 ms. There are two changes for each move |

The cluster file had been made for rare changes. Each one was synced on the main thread of every server, and a leader told all 63 others, who each sent back their older file.
Then a server waited for the sync only if the change was to its own shards. Now a leader also tells one replica on each machine, and only the side with the later epoch sends its file.
We also tried to let a host ask for each new file only once. That saved about 0.3 ms for each change, and was taken out again.

## Saving the cluster file without stopping

That wait was still a defect. The check from outside gave one machine syncs of 250 ms and moved a seat. The server stopped for two of them, which outlasts the election timeout,
so every shard that it led had an election, and transfers were reverted.

| option | verdict |
|---|---|
| Save on another thread, and hold back all output meanwhile | To its peers the server is just as silent |
| Hold back the output of the shard that changed | That shard still loses its leader |
| Put the change in the log's next batch | It takes one sync, but the log is read after the file, which names its groups, and a damaged log would take the file with it |
| **Act at once, save on another thread, and hold back only what would lose the change** | Chosen |

We had assumed that fencing relied on the file. It does not: consensus logs who holds each seat before its next vote or acknowledgment, which is why a server may already start with an old or damaged file.
What remains is that a power cut must not take a change from every disk. A move is in its shard's log until a snapshot covers it, so a snapshot waits for the file.
A change to the machines or the settings is in no log, so the answer to the operator waits too. The simulator still saves the file at once, so only a test on real processes covers this.

## What went wrong

- Every joiner of a shard has the same name. When one followed another within milliseconds, it was sent the rest of the last one's loan, even by the replica that it was to replace.
  It ignored those pieces, but the simulator's rule saw them at seed 3,395. A loan now ends when the joiner changes.
  That left a gap, which seed 20,065,911 found. A piece could already be in a host's output when another replica of that host learned of the next joiner.
  The host now drops such a piece.
- Nine other seeds of that sweep were the simulator's fault. Its operator gave every request the number 0, so the oracle took the refusal of a handover for that of a joiner's order,
  or the refusal of a move for that of a fault. Each request now has its own number.
- At seed 90,021,686 a leader's resend stopped at the window, and a late answer then showed that the follower had the rest. Only sending an entry ended a backlog, so on an idle shard
  that follower never counted as caught up, and a joiner waited. An answer now ends the backlog too.
- A move onto a disk with syncs of 250 ms timed out, although its replica served. We suspected the leader's test of who has caught up, but the fault was the command's.
  It waited for the replica to apply what the leader had 100 ms earlier, and raised that goal at every poll, so under load a slower disk never reached it. The goal now stays once the replica serves.
- An interrupted `expand` that was run again at once could refuse to start, because a move from the first run was in its short moment.
- A client whose five addresses for a shard had all gone never asked anybody else. It now asks the replicas of other shards.
  A port that has since gone to another seat answers such a client as a stopped replica would, and no longer as a stranger.
- At seed 20,022,189 a new leader committed an inherited move of its own seat, sent its peers a digest of the new file, and stopped before they could ask for it.
  Both peers then restarted under `strict` and waited for the third seat, whose joiner had not heard that it was seated. The next section has the cure.

## A leader that commits its own move

Under `strict` a restarted replica needs a leader or a report from every seat. So the holder of a seat must not vanish while it alone knows that the seat has moved.

| option | verdict |
|---|---|
| Send the whole file in the last turn | Our first remedy. The message is sent once, and can be lost. Removed |
| Hand over before the move | A leader already does, and so does the command. But the next leader may be the one whose move is in the log, and it has to commit that |
| Keep running for a while with the new file | It has saved that file, so after a crash it would not be started again |
| **Never apply the move of one's own seat** | Chosen |

The replica stops applying at that entry, and ends its term if it leads. In consensus it carries on, so its heartbeats tell the others of the commit, and after a restart it reports and votes as before.
The first peer that applies the move fences it out, and gives it the file. To consensus this is only a replica that is slow to apply, so no argument about safety changes.

The rule holds for followers too, since a former leader replays the entry as a follower. And it is not enough to apply the entry and ignore its file: a snapshot could then cover a move that no file holds.
A [small gap](../docs/limits.md#size-and-growth) remains, because the peer tells of the file before it has saved it.

## Left-over folders

A fenced folder never serves again, but after an operator's override it may be the only place that has some commit. So the server marks a folder only if its replica was running and saw a joiner take its seat.
`up` removes a marked folder once the seat's holder says that it has caught up. A replica that was down leaves no mark, and the command moves one that has diverged without a joiner.

## The steps of a move

1. The new replica starts as the shard's *joiner*. It copies the history and the books from one of the other seats, and takes no part in consensus.
   The old replica goes on serving. If it leads, it hands over.
2. Once the copy is on disk and **every other seat has caught up**, the shard's leader gives the joiner the seat. If the old replica answers, it first gets up to four election timeouts to log who its joiner is.
3. The new replica fetches the last few seconds of the log, and logs how long that took. If another seat dies in that moment, it goes by the old holder's [bequest](bequests.md).

A replica that does not answer is of no use to its shard, so its seat moves at once. The new one starts empty, and **its shard is one replica short
until it has caught up**. That is allowed only if the other seats are a serving majority.

If a third replica of the shard is down, step 2 waits for it. Bring it back, or move it first. Or pass `--at-once`, which treats the old replica as if it
were dead. To call off a move that has not reached step 2, `move` the seat to the machine that has it now.

If that third replica is to move too, the command moves it first. It does the same, without a copy, for one that has shown any [trouble](../docs/runbook.md#a-replica-is-not-serving) for 10 s while most of its shard has none.

Each command returns once every new replica has caught up, has the whole history, and has earned its mark.

- `replace` and `shrink` also wait until every running machine with a seat has heard of the removal. They name any that is down. Start that one with the latest file.
  Afterwards run [`tollgate cert rotate`](../docs/certificates.md#after-a-machine-has-been-removed), so that the removed machine's key is refused.
- They call off any interrupted move to a machine that they take out, which needs a leader in that move's shard.
  A shard may also have logged a move that they cannot see yet, so they end by committing an empty change of settings in every shard, which its replicas log.
  If a shard cannot commit for 10 s, they do all their other work, name that shard and exit with 1. Run them again once it can.
- `up` removes the folder that a seat has left behind, once the new replica serves. It does that only if the old replica was running and saw a joiner
  take its seat, and if the new replica says that it has applied the last entry of the old one's log. Other folders stay, such as those of a machine that was down or has been taken out, and those of a move that was called off. They are in `server/` or
  `replicas/`, and the command names each seat's folder when it can be deleted. After [the override](../docs/disks.md#when-a-majority-of-disks-is-bad), such a folder may be the last copy of some commits, so reconcile first.
  `up` also leaves a folder that has a `lost-events-*.txt`, an `aside/`, or a file that no server has written. It warns of each folder that stays, and says why.
