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

**Cost.** A replica keeps some more log on disk between a fetch and the next rise of the complete index. A donor may send four more snapshots at a time. The protocol has a third urgency, within version 13.
