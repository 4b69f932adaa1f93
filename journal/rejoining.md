# Rejoining after an old or lost disk

**Problem.** Raft assumes that a replica remembers its votes and its log. Restored folders, volume
snapshots and replaced disks break that, and the replica cannot tell. Measured beforehand on the bare
`raft` crate: a follower with a shorter log panics, and one with an old tail commits the wrong entries.

| option | result |
|---|---|
| reset the leader's record of a restarted follower | 550 of 1,000 seeds unsafe (measured beforehand) |
| start mute, and learn a floor from a leader or from all peers | safe in 3,000 seeds (measured beforehand), but a bare majority that has restarted never returns |
| the same, but trust any bare majority | 166 of 3,000 seeds unsafe (measured beforehand) |
| **the same, but trust it only after a grace with no evidence against the disk** | one case left, which `strict` closes |

The argument is at the top of `crates/consensus/src/consensus/recovery/rejoin.rs`, and what it means for operators in
[docs/disks.md](../docs/disks.md).

## What the first design missed

These came from working through the proof, not from failing seeds.

- **Reports from all peers are not enough.** C acknowledges an entry and is wiped. B reports to C, and
  only then gets the entry, which commits with C's forgotten acknowledgment. The leader is wiped, and
  reports. C has heard from everyone and knows nothing of the commit, with only two bad disks. So a
  report lists the incarnations that its sender had met, and all the lists must agree. (It is the idea of
  crash vectors, from Michael, Ports, Sharma and Szekeres's work on diskless recovery.)
- **A second restart would launder a copy**, whose files are by then its own. The doubt is kept on disk until it has caught up.
- **A grace counted from the start runs out while the replica is alone.** It counts from hearing a majority.
- **Counting every start lets an old disk outgrow the evidence** by restarting. Only starts that get a floor count.
- **A peer's last position is false evidence**, since an honest log can shrink. Peers remember only
  positions that were committed. Followers never hear from each other, so the leader passes these on.
- **All peers may be present and the commit still gone**, if a majority of disks is bad. The shard then
  waits for the operator, unless they are merely copies, as when a whole cluster is moved.

## Other shards as witnesses

A shard that was paid by a commit knows of it, even when every replica that holds it is away. At first we left that out.

| option | verdict |
|---|---|
| Compare the channels' sequence numbers | That takes books applied up to the commit index, which a mute replica does not know, and of the best log present, which need not be its own |
| Let a new leader compare them before it speaks | Too late: its first entry has already replaced the commit |
| Leaders remember each other's log positions | Gone after a power cut, which is when disks are rolled back |
| **Log the peer's committed position with whatever rests on its word** | Chosen. It compares directly with a floor, and costs an index in each frame and one small op for a frame that changes the books |

A replica that hears a majority and still has no floor asks one seat of every other shard, eight times in a grace. An ordinary
start has its floor before that, and opens no connection. If a witness names a position beyond all the logs present, no floor is
taken from them. No disk is marked as old for it, since the witness cannot say whose is: three honest disks so marked would wait
for an operator even with every replica back. A majority of copied folders now waits the grace too, so that old copies of a whole shard are noticed.

Without the witnesses' word, two stories break P12. Seed 141 found a mistake before it landed: a credit raised the peer's
term and kept the index, which after a restore named an entry that never existed, and an honest shard waited for ever.

## Two superseded disks

**The problem.** Seeds 90,004,724 and 90,022,130 each gave two seats of five a second disk, and then started the first disks again. One of those showed no sign of its age.
It heard the other, which knew that it was old, and one replica that had missed its successor's claim. That made a majority, so after the grace it was trusted, without entries that its seat had committed.

With one such disk this cannot happen, because a claim is known to some other seat of every majority. But here that seat was played by its own superseded disk.

| option | verdict |
|---|---|
| Trust nothing once any seat has been claimed | A shard that had ever replaced a disk would need all its replicas after a power cut |
| **A doubted peer counts toward the majority only once it has a floor** | Chosen. Until then it cannot vote, so the shard waits no longer than it did. `trust-disk` still counts every peer |

We first thought that two superseded disks which both show no sign of their age could still vouch for each other. They cannot, if each is as its replica left it.
The earlier of the two claims reached a majority without its own seat, so either the third replica or the other old disk has it, and exposes the first disk.
Only if that other disk was also rolled back without a trace is a commit lost, which [limits.md](../docs/limits.md) lists.

## How it is tested

`crates/consensus/tests/shard/random.rs` runs 1, 3 or 5 seats for about 22 simulated seconds under loss,
late duplicates, one-way cuts, pauses, power cuts, stalled, wiped and rolled-back disks, snapshots,
handovers and replaced replicas that run on. It checks that all apply the same entries, that a term has one
leader, that a new leader has every commit, and that no read is stale. After healing, a bare majority of good disks
(unless strict) and then the whole shard must each commit within 10 s.

At commit `50337de`, seeds 0 to 124,000 all passed. The first 100,000 had 44 million commits, 1.4 million
elected leaders, 1.3 million bad disks, 330,000 replacements and 990,000 snapshots installed. The run before it found
a flood of messages, told in [the consensus library](consensus-library.md).

To see whether it can fail, 14 rules were removed from `8a5249b`, one at a time, for 1,500 seeds each:

| rule removed | seeds that failed |
|---|---|
| a barrier waits for a majority | 479 |
| no vote for a log below the floor | 233 |
| acknowledge only after the sync | 97 |
| never trust a disk with evidence against it | 48 |
| a new incarnation resets the leader's record of it | 8 |
| a leader's floor must have committed | 6 |
| take no part before having a floor | 4 |
| adopt the term with the floor | 3 |
| vote only after the sync | 2 |
| fence lower generations | 1 |
| reports must agree on incarnations | **0**; a scenario now catches it |
| the vote in the adopted term is spent | **0**; a unit test covers the mechanism |
| a sync does not vouch for replaced entries | **0**; a unit test now catches it |
| give up a candidacy when a generation rises | **0**; a scenario now catches it, see [seats](seats.md) |

So that many random seeds would have passed the unsafe first design. The everyday run of 300 seeds
may miss the rows in single figures too: after changing this crate, run some thousands.

```
SEEDS=0..10000 cargo test --release -p tollgate-consensus random -- --nocapture
```
