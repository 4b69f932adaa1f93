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

Each half's first leader logs `Halve` with its `Begin`. It first applies the log that it has inherited, [to see whether the books would take that](bugs/bug-558-trust-disk-from-before-a-doubling.md). A leader of version 19 does not, so a second `Halve` does nothing. Putting it there, and not after the reconciliation, means that a leader which reconciles has halved books. A witness that has not halved answers with the channel that it will inherit.

## The pause

The halves may differ in whatever was uncommitted when they were copied. So paused books refuse every op that writes an event, but for credits and settlements, which are over before the decision. Then only starts of terms follow the last event that users see, and both halves work out the same `Fork`.

One round of reports is enough. A shard is drained when its outboxes hold only returns. A payment that comes back is settled only after its return is credited, so once all shards are drained every return has arrived, and `Halve` drops them.

Messages state only commits, and go to every seat, so they need no link. A shard that has reported itself drained never resumes by itself. **If all have, a pause therefore lasts while shard 0 has no leader**, and the other shards serve only reads. Until then [they can call it off](bugs/bug-498-pause-without-shard-zero.md).

Before anything pauses, every replica checks its trouble, version, memory and disk, and binds its copy's port. The port was an afterthought: a taken one would have kept a new shard down, with no way back.

## Smaller choices

- The protocol has no optional fields, so `doublings` shares a byte with `dev`. It is in the upper bits of the epoch, which every greeting has.
- A server believes a doubled file at once. New seats have a checksum as their seal, so a file that was doubled with an editor is refused.
- History and snapshots are hard links. An appender copies a linked table first, which is 3 MB at most, and a linked snapshot gets no increment. The halves share those blocks, so damage there hits both, as damage to the log does.

## A process for each replica

Such a replica has a whole server's folder, with its own log and mark. At first a doubling was refused there.

| who makes the copy's folder | why not, or why |
|---|---|
| The supervisor | It would have to stop the original, and know the log's format |
| The copy, when it starts | The original could not run until then, since it would be halved first |
| The original, in place | If it crashed before noting that, it would copy again later. A copy that had been wiped meanwhile would get back an old state with a mark |
| **The original, inside its own folder** | Chosen. One renaming ends the fork and records it, and a second moves each copy out (`storage/src/fork/apart.rs`) |

A supervisor looks at its folder every 20 ms, and starts the new processes. It may hear of the doubling before the original does, so a copy waits while an original beside it has yet to fork. Otherwise most of a new shard could begin as lost disks.
Only the lower half gets the kept books, so this pause grows with the time to read one snapshot. The simulator doubles only shared servers, so tests of storage and of real processes cover this.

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

## A short pause

The goal is 2 s with 40 million wallets under 50,000 transfers a second, whatever the history. At first a server ran its program anew, decoded each snapshot twice, replayed each log twice, and halved the books on its loop.

**The limit.** Draining, deciding, electing and reconciling are about 20 round trips, and a copy's folder takes about ten syncs. That is 0.1 s. Any pass over a server's 2 GB of wallets takes about a second of CPU, mostly in page faults, so the pause may make none.

| design | why not, or why |
|---|---|
| Decode each snapshot once, and halve on the loaders | It leaves two passes over the wallets. Not built |
| Halve a frozen copy before the pause, and catch up from the journal | It always needs twice the memory, and a replica that restarts gains nothing. Not built |
| Hand the books across `exec` in shared memory | The tables would have to be copied there, or live there all day. Not built |
| Hand over the live books | They may be ahead of the replica's own log and archive, so a start would need new rules. Not built |
| **Save a snapshot first, keep its books, and start again within the process** | Chosen. The start is an ordinary one with a cache |

- **Preparing.** A replica answers shard 0's question only once it has saved a new snapshot, usually an increment. A round that took over 0.5 s is made again, up to four in all, so the log to copy and replay is short.
- **The kept books** are used only if the file passes its checksum, and has their position and their first page. They serve one opening, since a later one may follow a fault of the memory.
- **Starting again** drops every loop, and waits until the folder's lock is free. If a thread holds it for 2 s, the server runs its program anew, as before.
- **Halving reads no wallet.** The lowest bits of a number tell the halves apart, so each half hides the other's wallets behind a mask, and the count comes from a census of those bits. The halves share their tables, and each drops the other's wallets from one bucket every 50 ms.
- **Sealed tables are linked before the pause**, with a note of how far. The pause links only later ones.

`compare/doubling.py` ran five servers of five cores, each with all 40 million wallets of five shards, under the `national` mix at 50,000/s. They shared one disk, and had no TLS or added delay. The builds took turns.

| | before | after |
|---|---|---|
| longest wait, s | 6.23, 3.51, 4.20 | 0.35, 0.35, 0.57 |
| seconds until 99% were on time again | 9, 6, 8 | 1, 1, 2 |
| transfers that failed | 94,590, 25,579, 27,792 | 0, 0, 0 |
| that were reverted | 0, 104, 2 | 0, 0, 0 |
| a server's peak memory, MiB | 4,162, 4,327, 4,186 | 2,607, 2,625, 2,603 |

The changes were not timed apart, but the servers' logs show each step, in ms:

| step | before | after | by |
|---|---|---|---|
| from the decision until the last server has copied its replicas | 500, 600, 1,650 | 76, 85, 380 | no `exec`, a short log, and the links |
| until all are loaded | 4,000, 1,490, 1,420 | 230, 225, 150 | the kept books and the short log |
| a turn that halves | 180 to 565 | under 25 | the mask |

**A wrong guess.** In the third run each replica had 10,000 more tables, as for 30 GB of history. That build linked them before the pause, but listed both folders in it to compare their inodes. We took that for free, and it doubled the time of the copying, to about 120 ms. Hence the note. With the note and 20,000 tables, a single run waited for 0.72 s. Copying took 55 to 80 ms, but loading took 430. In both runs with tables, a server also took 160 to 220 ms to stop. Neither delay is explained, so the pause is not yet shown to be the same for any history.

**With TLS and a real history**, made by `--history`, there was one run of each size. The load was the same, and the command came in its second second.

| history on each server | longest wait | until every class was 99% on time | failed or reverted |
|---|--:|--:|--:|
| 52 MiB | 0.89 s | 2 s | 0 |
| 1,318 MiB | 0.56 s | 1 s | 0 |

So 25 times the history made the pause no longer. That is still far less than the 30 GB that the empty tables stood for.

**What still grows.** Each half checks its snapshot file, at 7 bytes a wallet, which is most of the loading. Holds, freezes and bounds are still halved on the loop. A server that was down at the decision, or crashes before the halves' first snapshots (which are due within 10 s), decodes both, so a doubling still demands the memory for twice the wallets.

**The check of the disk** left out the table of events that is not full, which one half must copy, and the runs of the index. With hundreds of small shards those were most of the need, so a doubling could fill the disk.

## From 5 shards on five machines to 20 on ten

`five_shards_on_five_machines_become_twenty_on_ten_under_load_and_faults` does that with kills and a lost disk, and checks the record of its clients at each stage.

On separate machines of eight cores, with four million wallets, five machines carried 200,000 transfers a second with no refusal in four runs of five, and refused 0.9 to 10% of 300,000 in all four that tried it. Ten carried 600,000, the most that was tried, with no refusal in their one run.
The hosts were crowded, so **neither side held any rate on time**. Under 50,000 a second, `reshard` to 20 took 4.5 to 6.7 s. Two loads went through it and `expand` with nothing refused or reverted, and stalled for 0.7 and 1.3 s at most. A third met bug 520.

`compare/growth.py` gives each machine two cores of one host. Five held 150,000 a second there, and not 200,000. Three runs were then cut off, and we took that for a hang. But at the default `copy_mib_per_s` of 8, moving the history of the first climb takes many minutes, so the script now raises that.
