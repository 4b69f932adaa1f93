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
`nor_for_the_copies_of_other_shards_that_have_stalled` is expected to fail.

**A log-only replica was full. Open.** The shard then commits nothing until the copy ends. Reading the unapplied log back from the disk was designed and not built. It needs the same on the leader,
which can save no snapshot meanwhile, and it only moves the wait. If the leader dies, its successor must copy and apply all of that log. At 4 MiB for each round trip of 30 ms, 10 s
carry 1.3 GiB, which is five times today's limit. A shared server would gain much more, since its limit can be as low as 1.5 MiB, so this is still worth trying.
`a_majority_goes_on_committing_however_long_its_log_only_replica_copies` is expected to fail.

Seed 700054478 of the simulator first showed this, with a limit of 3,049 bytes. It passes now only because other fixes have changed its course, and another seed can meet the same cause.

The second reader looked for a smaller fix, by reading, and found none. Nothing of these was built.
- A log-only replica could drop its synced entries from memory and never read them again, since its snapshot will cover them. But if the leader then dies, they are the only copy that the majority has, and a successor must fetch them.
- Reading them back needs a log of which only the end is in memory: for that fetch, for a leader that feeds a returning follower, and for a start, which today reads the whole log into memory.
  Nobody may trim beyond the complete index, so the log on every disk would also grow for as long as the copy takes, against P11.
- Refusing new payments early would keep room for escrow. But other shards go on sending receipts, which fill that room.

So the promise holds if the copy ends before the room is used up, or within 10 s of that. By calculation, a shard at the target's load has 780 transfers a second, which with their receipts and entries count for about 0.1 MiB.
That is 20 minutes with a process for each replica, and as little as 15 s on a server all of whose 64 replicas are log-only.

**Cost.** A replica keeps some more log on disk between a fetch and the next rise of the complete index. A donor may send four more snapshots at a time. The protocol has a third urgency, within version 13.

**A third reading** attacked the two corrections, and found no fault. A complete index that is not yet synced can release only records that a durable snapshot stands in for.
A start lowers that index no further than to the snapshot, so the point from which the log is kept never falls.
