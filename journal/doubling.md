# Doubling the shards

**The problem.** The number of shards was fixed for life. A prototype had halved stopped books. A running cluster must also survive a crash at any step, a replica that sleeps through it all, and one that loses its disk. [Following a doubling](following-a-doubling.md) has the clients' side.

## Where the new replicas come from

| design | why not, or why |
|---|---|
| Fork at one entry of the log, while running | A replica that skips that entry by a snapshot has no child. The parent's next snapshot must wait for the child's folder. Hosts, links, echoes and sockets would all change their number of shards while they run |
| End the old logs, and found new ones on the halves | Every replica must first hold the final books, so it needs a second round. One that has slept becomes an empty disk, and a volume that goes back to before the founding has forgotten votes and looks new |
| **Copy each replica's whole state, whenever its server hears of the doubling** | Chosen |

A server that hears of the doubled cluster file saves it and starts again. Before any replica runs, it copies shard `s` to `s + n`: snapshot, history, log, vote, mark and the evidence against the disk. It never talks to a server of the old file again.

Look at one half alone. Each of its seats has been a member of the old Raft group until some moment, and has then restarted and lost touch with those that have not. That is an ordinary run of Raft. So both halves have every old commit, terms and indexes go on, and the lineages and other shards' records stay true. A sleeper is merely behind, even by two doublings. An empty disk begins with the founding shard's empty books, and replays the halving.

Each half's first leader logs `Halve` with its `Begin`. It cannot know whether its log has one already, so a second does nothing. Putting it there, and not after the reconciliation, means that a leader which reconciles has halved books. A witness that has not halved answers with the channel that it will inherit.

## The pause

The halves may differ in whatever was uncommitted when they were copied. So paused books refuse every op that writes an event, but for credits and settlements, which are over before the decision. Then only starts of terms follow the last event that users see, and both halves work out the same `Fork`.

One round of reports is enough. A shard is drained when its outboxes hold only returns. A payment that comes back is settled only after its return is credited, so once all shards are drained every return has arrived, and `Halve` drops them.

Messages state only commits, and go to every seat, so they need no link. A paused shard never resumes by itself. **While shard 0 has no leader, a pause therefore lasts**, and the other shards serve only reads.

Before anything pauses, every replica checks its trouble, version, memory and disk, and binds its copy's port. The port was an afterthought: a taken one would have kept a new shard down, with no way back.

## Smaller choices

- The protocol has no optional fields, so `doublings` shares a byte with `dev`. It is in the upper bits of the epoch, which every greeting has.
- A server believes a doubled file at once. New seats have a checksum as their seal, so a file that was doubled with an editor is refused.
- History and snapshots are hard links. An appender copies a linked table first, which is 3 MB at most, and a linked snapshot gets no increment. The halves share those blocks, so damage there hits both, as damage to the log does.
- A server starts again by `exec`. Nothing in it has to be able to stop and start, and its supervisor sees nothing.

## What was run

`--reshard` in the simulator doubles once or twice under every fault but a rollback without `strict`, which is promised only while nothing else happens. The first 524 seeds found no bug in the system, and one in the simulator's own failing disk.

| planted bug | the oracle catches it at |
|---|---|
| `both-halves-have-issued-all` | seed 0 |
| `halves-begin-fresh-channels` | seed 3 |
| `double-before-all-have-drained` | seed 3 |
| `pause-without-draining` | seed 12 |
| `copy-is-above-suspicion` | seed 110 |

A sixth, a copy that forgets its vote, was not caught in the time allowed. The storage tests compare a copy's records and standing with its original's, after a crash at every step.

On real processes, five servers with a million wallets went from 5 shards to 10 and 20 under 1,000 transfers a second. One was frozen from the second decision on and killed 10 s later, one then lost its disk, and then all were killed. The history checker found no violation in 88,430 transfers. Five were reverted, all at that last kill.

## The pause is too long for large books

The goal is 2 s with 40 million wallets, and it is not met. These times are from a development build with five servers on four crowded cores, so they only show the order.

| | |
|---|---|
| the command with 100,000 wallets, at first | 3.7 s. The server that decided took 1.0 s to stop |
| with a million wallets, once a server waits 10 ms for its sockets, frees nothing, and links its snapshots | 2.0 s. It stops in 3 ms |

Those three changes were not timed apart. What remains is a start in which every snapshot is decoded twice and every log replayed twice, and a halving on the event loop. So the pause grows with the wallets, and a server must hold its books twice for a moment. Making the links also takes one call for each 3 MB of history.

The next steps, by their likely gain, are to decode a shared snapshot once and clone the books, to halve on the loaders' threads, and to link the sealed tables before the pause. To stop growing with the wallets, the books would have to stay in memory across the start.
