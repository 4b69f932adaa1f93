# A replica that is far behind keeps the log first, and copies the history afterwards

**The problem.** A replica that had missed more than its leader's log held had to fetch every missing event, and then the books,
before it took one entry. A shard that needed it for a majority waited as long. Under load it could also fail for good: by the time
that its snapshot was saved, the leader had trimmed the log beyond it, and the replica began again. Both were found from outside,
with real processes and a 30 ms round trip.

## Options

1. **Copy faster.** One piece was in flight at a time, so the path set the rate. This was worth doing, but the wait would still grow with the history.
2. **Have the leader keep its log for a follower that is fetching.** That ends the loop and not the wait, and spends the leader's memory.
3. **Books first, history later.** The replica installs the books, follows the log, and fills the gap in its archive afterwards. But the
   archive would need gaps on disk, and a second writer. The books would apply ops without checking that an ID is new, so a replica could
   accept an op that its peers skip. The 10 s would still depend on the size of the books. And it buys no availability, since such a replica cannot lead either.
4. **Log first, everything else later.** The replica skips to a recent entry and acknowledges from there, as a Raft witness does. It applies
   nothing until it has fetched a snapshot in the old way. The archive, the books and the check of the seam stay as they were, and the replica's
   own log connects with the snapshot, so the loop ends too. The price is that the unapplied log is in memory, and needs a limit.

We built 4 and 1. Only those were measured. Option 3 would have no limit on how long a shard can depend on a replica that is still copying,
which is the one thing to be said for it. Reading the unapplied log back from disk would give 4 the same.

## What a skip may discard

A skip discards entries that the replica had acknowledged, and counting it toward commits leaves new entries on fewer *complete* replicas.
Take three replicas. C is log-only, so A and B alone have the history. If B now falls behind and skips too, the entries that only A and B
held are on one disk. Options 3 and 4 share this trap.

So the leader keeps a second commit index, the *complete index*, which counts only complete replicas, and a replica skips only to that.
Nobody trims the log beyond it, so in the example B is fed from A's log. `consensus/src/consensus/log_only.rs` has the argument.

Before a skip the replica compares its last event with the leader's. Otherwise one that holds commits which its shard has lost would discard them unseen.

## Figures

One shard of five, 625,000 wallets, a 30 ms round trip. Two replicas are away, a third dies, and one returns. Each figure is one run on a
32-core machine with a load of 40 to 70 from other work. The 2 s of `rejoin_grace_ms` are included.

| transfers missed | first commit before | first commit now | has the history now |
|--:|--:|--:|--:|
| 1 million | 11.1 s | 2.9 s | 5.2 s |
| 3 million | 19.6 s | 2.9 s | 5.2 s |
| 6 million | 32.8 s | 2.7 s | 7.3 s |

With 4 million wallets and 100,000 transfers a second, a follower was away for 25 s. Before, it installed a snapshot after about 60 s that was
already too old, and its lag was still growing at 92 s. Now it installed one within 36 s, and then stayed 3 to 5 entries behind. In that run,
at a load of up to 90, it gained only about 150,000 events a second, and for some seconds lost ground. A second run, on a later build, took under 15 s.

## Wrong guesses

- **That a skip is durable at once.** `raft` takes the log's base to be on disk, which holds for a snapshot. So a replica recorded that it had reached
  the entry, lost the skip in a crash, and then took its own good disk for an old one. The consensus crate's random test found it, in 4 seeds of 3,000.
- **That a log-only replica with the longest log must win the election and hand over.** That was built, and worked. It was removed when replicas learned
  to copy a longer log without a leader, which takes one election and not two. A candidate that had lost could not copy, and waited for ever. It now can.

## What a second reading found

Each of these was shown by a scenario in the consensus crate's tests. The random tests had found none of them.

- **The complete index had the flaw of Raft's Figure 8.** It counted a follower that held only entries of an earlier term. Such a follower
  may still copy a log of a term in between, and give those entries up. By then another replica could have skipped them on its account, so a
  commit was left on two disks of five, and the other three waited for ever. A replica now counts only with an entry of the leader's term, as for a commit.
- **A wiped disk voted before it had any history**, and the evidence against it was erased. That lost nothing, but it is not what P12 says. It now
  stays doubted, and has no vote, until it is complete. The price is that a shard which needs that vote waits for the copy, as P12 always said.
- **A restart could lose the right to offer a skip**, because the complete index reached the disk later than the snapshot. It now goes first.
  Of three replicas, a fetched snapshot is itself on a majority. Of five it is not, which the next section is about.

A second index that stands for "on a majority" needs every rule that the first one has.

## A leader whose log begins at a fetched snapshot

`it_does_so_however_long_a_snapshot_takes` failed in one of its first 9,000 seeds, number 4329. A log-only replica of five, with a log that ended at 106,
installed a snapshot from 115 while it had no leader, and then won the election. It needed a follower whose log ended at 114. It could not send
entry 115, and it could not offer a skip, because it knew of no complete index beyond 106. Its other follower had the entry all along.

1. **Skip to the leader's snapshot anyway.** This is unsafe. The followers that skip may be part of the majority that holds the history. If two
   of them do, only the leader and its donor still have it.
2. **Count the donor as complete, and lend only up to the complete index.** The first half does not help when the donor is the one complete follower. The
   second half deadlocks: while the shard depends on a log-only replica, the complete index waits for that replica's snapshot.
3. **Keep the log from the complete index on disk, whatever snapshot is installed.** This changes what storage may drop and how a log is recovered.
   It would not have helped in this seed, where the leader had never held the entries.
4. **Ask a peer.** The leader learns the peer's complete index, and copies the entries from there to its own snapshot. It then offers the log or a skip as any leader does.

We built 4, because it adds no rule about what may be discarded. The complete index is a fact about the past, so it is as true from a follower as from a
leader. The copied entries are committed, by Raft's log matching, and the leader counts nobody on their account, so Figure 8 does not arise.
`consensus/src/backfill.rs` has the argument. With this change alone, the seed's longest stall fell to 2.8 s, and no seed of the first 30,000 lacked a skip.
Two of them stalled for another reason, as they did before: several elections in a row on disks that take a second to sync.

[One case is left](../docs/limits.md#disks), in which no replica within reach has those entries. `lead_from_a_fetched_snapshot(5, ms(0), &[C])` in the consensus crate's
tests shows it: the leader held them, and lost them in a restart. Only 3 would help there, and it was not built.

## A skip whose write was torn

After later changes to elections, seeds 3431 and 7532 of the same test failed, because a good disk was taken for an old one. The test's disk kept a `Skip` record
and lost the `Reset` that followed it in the same write. Recovery ignored that skip, but the disk later dropped the older log on the strength of it.
In seed 3431 a disk with a snapshot at 19 and entries up to 37 was left with nothing but a skip to 46.

Real storage cannot do that. It puts a whole write in one frame, which recovery takes whole or not at all, and it removes old segments only after that frame is synced.
The mistake was in the contract: the comment on `Write` allowed a crash to keep any prefix of its records, though consensus needed more. The comment now demands all or none,
and the test's disk keeps whole writes. It draws the same random number as before. Both seeds pass whether the torn write is lost or kept, and so do the first 10,000.

We first tried to let recovery take such a skip as a reset. That mended both seeds and broke another, and was not kept.

## What this taught

The simulator demanded a commit within 10 s, and always got one, because its histories are a few hundred events long. A step whose time grows with
the data looks free at that size, and so did the tests on real processes. The simulator can now *withhold* a snapshot, which is a history of endless length. For any
promise of time, list the steps on its path that grow with something, and make each of them stand still in a test.
