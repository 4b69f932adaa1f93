# Bug 42: a good majority waited more than 10 s for a copy

**This is fixed in part.** It had three causes.

**A leader's log began at a fetched snapshot. Fixed.** A replica of five lost the log before such a snapshot at its next restart, and could then offer a follower neither the log nor a skip.
Storage now keeps the log from the complete index, and a start puts that part in front of the snapshot if it ends in the snapshot's very position. The tests are
`of_five_it_can_also_if_the_power_fails_just_after_the_fetch` and `the_log_behind_a_fetched_snapshot_stays_until_the_complete_index_has_reached_that`.

A second reading found two faults in that fix, and both are fixed. Each could make a good disk count as lost after a power cut. The folder's format is unchanged.
- Saving a snapshot let records go for a skip that was not yet synced (`a_snapshot_lets_go_of_nothing_for_a_skip_that_is_not_yet_synced`).
- A complete index of 0 was an exception, so records that one start had dropped could come back at the next, with a gap after them (`records_that_one_start_has_let_go_do_not_come_back_at_the_next`).

**Needed copies queued. Fixed in part.** A shard that had stalled waited behind the copies of shards that were still committing, and those may never end. Its copy now takes their turn
(`a_shard_that_has_stalled_does_not_wait_for_the_copies_of_those_that_still_commit`). It still waits behind four other stalled shards, whose copies do end, since their histories stand still.
Lifting the limit was weighed and not built. Eleven streams can fill a server's 32 MiB of unsent messages, which then drops those of every replica, and 64 would hold all books twice.
Since the next fix a shard no longer stalls when its memory is full, so its place in the queue does not matter (`no_shard_waits_for_the_copies_of_others_however_many_depend_on_log_only_replicas`).

**A log-only replica was full. Fixed, up to a far higher limit.** The shard then committed nothing until the copy had ended. On a server all of whose 64 replicas were log-only, that could be after 15 s
at the target's load. Seed 700054478 of the simulator first showed it, with a limit of 3,049 bytes. The cause was that the whole log had to be in memory, on that replica and on its leader.

Any replica now *evicts* the oldest synced entries that it may not trim, once they fill half of its memory for the log (`consensus/src/evicted.rs`). It keeps their positions, as one for each leader,
so elections and log matching work as before. It reads them back from the disk in order to apply them, to feed a follower, and to answer a successor. An entry that is read back is used only
if it has the position that the log has at its index. Nothing new is written, so a crash has no new state to find, and neither the protocol nor the folder's format has changed.
A start keeps at most 256 MiB of a replica's log in memory. A replica tells other shards what its unapplied entries say of them, so it searches each entry as that is evicted, and searches the disk at a start.

A first version also evicted what a healthy leader was about to apply. Seeds 1632 and 2057 of the simulator then missed the 10 s, because on a slow disk each entry waited for a read.
So a complete replica keeps its unapplied entries, unless it is a follower with more than 1 MiB of them, and a read is at least that large.

A later reading found that a server could load all its long logs before it had evicted any, behind entries that were trimmed 128 at a time or while an archive was full
(`a_long_log_that_has_been_loaded_leaves_memory_in_one_poll`, which failed for each cause).

The tests are `a_majority_goes_on_committing_however_long_its_log_only_replica_copies`, which was an expected failure, the three that follow it, `random_faults_break_no_promise_when_replicas_evict_entries`,
`entries_are_read_back_by_position_also_after_they_have_been_copied_forward`, `it_bears_witness_to_what_its_evicted_entries_say`, and the story
`what_does_not_fit_in_memory_is_read_back_after_a_restart_and_for_a_successor`. The simulator evicts in all layouts, and the tests of a full replica now set the limit on evicted entries to 0.

With real processes, three servers with 1 GiB each ran four shards at 60,000 transfers a second, while one server was down and another could save no snapshot. Before the fix the load stopped in its second 15 s, and had not ended two minutes later.
After it the load ran on, the log grew to 200 MiB on each disk, and memory levelled off. Escrow was empty 4.1 s after both servers were killed and started, and 4.8 s after the leaders' server was exchanged for the one that had been down. The audit balanced.

**What remains.** All of it has expected failures.
- A replica evicts at most 1,048,576 entries. That was 28 minutes at the 625 a second that `round_gap_us` allows a busy shard, and is [now about two hours](#each-change-built). Beyond that the shard stalls as before, and may wait behind four others
  (`and_even_once_it_has_evicted_as_many_entries_as_it_may`, `nor_for_the_copies_of_other_shards_that_have_stalled`). Some limit is needed. Storage takes 24 bytes of memory for each write that is live,
  a log that fills the disk stops every shard of its server, and a copy that is slower than the load ends only once the load stops. An index with one item for each segment would allow a higher limit, and was not built.
- If the leader dies meanwhile, its successor must copy and apply all of that log. At 4 MiB for each round trip of 30 ms, 10 s carry 1.3 GiB (`a_successor_commits_within_10_s_however_much_has_been_evicted`).
  Without eviction such a shard would have stopped much earlier, and for longer.

**Cost.** A replica keeps some more log on disk between a fetch and the next rise of the complete index. A donor may send four more snapshots at a time. The protocol has a third urgency, within version 13.
While a shard depends on a log-only replica, its log grows on every disk. A start reads all of a server's log, so it then takes longer for every shard of that server.
The index of that log takes up to 24 MiB for each such replica, outside the memory budget. A server has one more thread, which reads the log back.

**A third reading** attacked the two corrections, and found no fault. A complete index that is not yet synced can release only records that a durable snapshot stands in for.
A start lowers that index no further than to the snapshot, so the point from which the log is kept never falls.

**A reading of eviction** tried truncation, stale and late answers, and records that storage releases before consensus has cut them, and found no way to apply or send a wrong entry.
A read that failed or hung stopped the shard, which is [bug 130](bug-130-log-cannot-be-read-back.md). Nothing limits the evicted log by the room on the disk.
A later reading followed a disk that fills meanwhile, without staging one. Only synced entries are evicted, so the failed write stops the server as it always did, and loses nothing. But the disk fills up to twice as fast as by the history alone.

## Seed 951002049

It shows the first of the remaining limits, under a plan that lets a replica evict nothing and hold 852 bytes of log, and lets a server copy one snapshot at a time.
After a power cut all three shards needed their replica on one server, and each of those was log-only and full. That server's syncs took a second, and each read of the donor took 690 ms.

| seconds after the power cut | |
|--:|---|
| 2.0 | The donor has waited out its grace, and may lend |
| 2.2 to 7.6 | The first shard copies 152 events, 16 in each read. The donor is reading all the time |
| 8.6 | Its snapshot is saved, and the next shard has its turn |
| 10 | The deadline passes before the third shard has begun to copy |

This entry used to say that the first commit came 0.5 s late. That was too kind: the simulator ends all faults at the deadline, and the rest then took 0.5 s.
Three changes were tried. Each was switched on only at the power cut, so that the run was the same until then.

| change | the seed | why it was not kept |
|---|---|---|
| A full replica always counts as stalled, so that it keeps its turn for the 250 ms after an election | still fails | It does not help |
| Four copies at a time | passes | A real server has four already |
| The donor reads eight pieces at once | passes | It helps only because a simulated read takes the same time at any size. The real archive reads one block after another, and a real piece has 8,192 events. A loan would hold eight times as many, and gain nothing |

## Seed 960039410

It shows the same limit, under a plan that lets a replica evict nothing and hold 1,509 bytes of log. After a power cut one replica of three stayed down, and another was 60 entries behind, so that it became log-only and then full.
Each sync and each read of the donor took a second. One election was enough, so this is not [bug 95](bug-95-failed-leaders-on-slow-disks.md), and no sync was spent on a claim or a reconciliation.

| seconds after the power cut | |
|--:|---|
| 2.2 | The leader is elected, after one sync for the start and one for the vote |
| 3.2 | The follower asks it for a snapshot. By reading, it has first waited a second for the replica that is down, since followers are asked before the leader |
| 3.3 | The follower is full, 45 entries short of the leader's log |
| 3.2 to 8.2 | It copies 88 events, 16 in each read |
| 9.2 | Its snapshot is saved, and it takes the last entries. The deadline passes during their sync |

A replica that may evict would have taken the whole log, and the shard would not have waited for the copy.
One change was tried, on `b2886fb`, and took effect only after the power cut. A replica that is rejoining asked the peers that had not reported lately last. The copy began a second sooner, and the seed passed.
It was not kept. It does not bound the copy, so a history that is 16 events longer would miss the 10 s again, and under the real limits this shard would not have waited at all.
By reading, it would also put the copy on the leader whenever a sound follower's report is late.

At `6306e1d` this seed and the one before take other courses, and pass. Nothing was fixed for them, and the expected failures show the limit.

## Why no design avoids the rest

Each number below could be changed. None of the limits could be removed.

- **The evicted entries.** A commit must be on a majority of disks. A replica that has no books yet can hold it only as a log entry, and must keep that until it has books from after it. The copy of those books can take any time, since they can be of any size and the disks of any speed.
  So a finite disk fills, and then the shard must either stop or commit on a minority. A smaller index would move the limit from memory to the disk, where it would stop every shard of the server. It would also lengthen the next wait.
- **The successor.** When the leader has died, the books are on one replica and the later commits on another. Nobody can answer a payment before both are in one place, since any of those commits may have spent the money.
  So the log must cross to the books or the books to the log, and be applied, in a time that grows with its size. To bound that time is to bound the log, which is the first limit again, and sooner.
  The same holds for the entries before a fetched snapshot. They are on the leader's disk nowhere, and its memory is bounded. To write them there first would still take a time that grows with their size.
- **The queue.** Each copy holds a second set of books in memory until it is saved, so bounded memory bounds the copies. They also share one disk and one link, so the last of them ends no sooner if all run at once, and the first ends later.
  A limit in bytes would admit more than four small copies. But a shard stalls only after a million entries, so the copies that hold it up have not been small.

**A second reading** of these arguments ran nothing, and did not repeat the trace. The first holds: bounded disks and a copy of unbounded length leave only a stop. It does not show that the present limit is the highest possible, which is the disk.
The second holds for a successor that must answer within 10 s whatever the size of the log. The 256 MiB before a fetched snapshot are a choice, since those entries could be passed on as they arrive. That would end the wait for a snapshot, but not in bounded time.
The third shows only that some shard must wait. Four copies are a choice too.

## A further attempt

It fixed two neighbouring waits, which the journal had admitted, and **none of the four expected failures**.

- **Four copies that never ended kept all of a server's turns.** Their shards made history faster than it was copied, so the server's other replicas never caught up. A copy now goes to the back of the queue once its events have arrived for 30 s
  without leaving fewer to come. It keeps those events. Pages of the books do not count against it, since they would have to be fetched again. The test is `copies_that_never_end_do_not_hold_up_the_others`.
- **A joiner that had copied a lost history never got its seat.** The leader told it to copy again, and every donor refused it, since its commits contradicted theirs. A donor now says so, and the joiner stops as a replica with wrong books does.
  Its next start puts the copy in `aside/`, and begins again. A stale donor can thus cost a sound joiner its copy, which loses only time. The test is `a_joiner_sets_a_stale_copy_aside`.

One change was weighed for each expected failure, by reading. Each would pass its test, and none was built.

| change | why not |
|---|---|
| No limit on evicted entries | The stall is what lets a copy end that is slower than the load. Without it the log fills the disk, and every shard of the server stops |
| No limit on the copies of stalled shards | They share a link and a disk, so all would end when the last does now |
| Several chunks in flight to a successor | It already takes 1.1 Gbit/s at 30 ms. That would pass the test's 2 GiB, and fail at a few times as much |
| No limit on the copy before a fetched snapshot | That copy is in memory, so a wait that ends would become a server that is killed |

## Each change built

A later attempt built a change for each expected failure. One is fixed, one comes much later, and two are unchanged. Three expected failures remain.

**The copy before a fetched snapshot. Fixed.** Beyond 256 MiB the leader keeps only the positions of the entries that it copies, as for evicted ones. When a follower needs them, a peer answers the read in place of the disk (`consensus/borrowing.rs`).
No message or format is new. The leader lets go of those entries when it stops leading or no peer answers for 16 election timeouts, and the follower then fetches a snapshot as before.
The cost is that they cross the network once more, so the time still grows with the log. A first version kept only the replica's share of memory. Short copies from slow disks then came twice too, and `nor_does_it_if_the_leader_has_no_lineage_to_tell_that_by` missed its deadline.

The tests are `a_copy_ends_however_long_it_is`, which was an expected failure, `a_leader_feeds_a_follower_more_of_a_peers_log_than_fits_in_its_memory` and the two after it. With a limit of 100 bytes, 600 seeds of the other random tests of log-only replicas never made such a read. It has not been staged with real processes.

**The limit on evicted entries. Put off.** A copy that is slower than the load could end only by a stall. A log-only replica now evicts the second half of its entries at eight in each 100 ms, so the shard slows down instead, and the copy has 109 minutes to gain.
Its copy counts as that of a stalled shard meanwhile. The bounds on disk and memory are the same. The cost is that a busy shard slows down after 14 minutes, where it ran at full speed for 28.
A replica that is catching up must not hold back, or its shard would wait for that. So each election spends up to half a memory of entries at full speed, and by reading, two log-only replicas of five that can stand in for each other may not slow their shard at all.

The tests are `a_shard_slows_down_so_that_a_long_copy_ends_before_it_would_stop` and `but_a_log_only_replica_takes_what_it_has_missed_at_full_speed`.
Three real servers ran two shards, in a build with limits of 3,000 entries and 1 MB that held the copy back. Without the change they went from 50,000 safe payments a second to none within 10 s. With it they made about 10,000 a second for nearly 20 s, each within 0.22 s. Both audits balanced.

These were built and taken out:

| change | what it showed |
|---|---|
| The slow pace goes on beyond the limit | The expected failure passes, and so do 100 seeds. But nothing then bounds the log or its index. By arithmetic the index alone grows by 170 MB a day for each busy replica, so one shard's wait would end as a whole server's failure |
| Every stalled shard copies at once | The expected failure passes. On real servers with 32 stalled shards and 8 million wallets, the first, middle and last copies ended after 1.4, 1.8 and 2.2 s, against 0.7, 1.9 and 2.9 s, in one run each. The wait only moves between shards, and the bound on memory is lost |
| A successor gets larger chunks | For 2 GiB at 30 ms it takes 17.2 s with chunks of 4 MiB, 8.8 s with 8 and 4.6 s with 16. For 8 GiB it takes 68, 34 and 17 s. So the expected failure passes and the bug stays. A real server also drops a replica's messages once 8 MiB are unsent, which one such chunk would reach |
