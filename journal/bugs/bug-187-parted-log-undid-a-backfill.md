# Bug 187: a peer whose log had parted restarted a leader's backfill for ever

**How it showed.** By a second reading of [bug 174](bug-174-backfill-stuck-to-a-slow-peer.md), whose fix caused it, and then in a test. As in figure 8 of the Raft paper, a follower had an uncommitted entry of a later term than the leader's snapshot.
Its log therefore ranked above that snapshot, and lacked it. The shard committed nothing while that follower answered and no snapshot arrived. Nothing was lost.

**Cause.** A chunk that does not connect begins the copy again. Since bug 174 each peer is asked once a second even while another is delivering, so a copy that took longer never ended. Before, that needed a peer with very slow reads.

**Fix.** The leader ignores a chunk that contradicts its commits, as a follower does. A joiner may have no lineage to tell that by. So once a copy has failed, a peer is again left only when it is silent.

**Tests.** `a_peer_whose_log_has_parted_from_the_leaders_does_not_undo_that_copy` and `a_quick_peer_whose_log_has_parted_from_ours_does_not_undo_every_copy` in `crates/consensus`. Each fails without its half of the fix. The first also passed 100 times with late and repeated messages.

**Cost.** A backfill that has failed once no longer leaves a slow peer for a quick one. If the lineage cannot tell and the right peer is also silent for half a second at a time, the copy can still begin again, by reading.

**Second reading.** That last case was staged, and is [bug 195](bug-195-parted-log-without-a-lineage.md). Its fix has replaced both halves of this one, so the cost above is gone. Its test has taken the place of the second test here.
