# Bug 207: a backfill believed too little of a peer's complete index

**How it showed.** By a second reading of [bug 204](bug-204-complete-index-of-a-lost-history.md), whose fix caused it, and then in a test. A shard of five needed a log-only replica that was full.
The complete index rose, and the leader died when only one follower had heard of that. Its successor, whose log began at an early snapshot, committed nothing until the full replica had a snapshot. Nothing was lost.

**Cause.** The successor took that follower's word only up to its own snapshot. A full replica skips only if that frees half of its log, and this did not.

**Fix.** If the leader holds the last position of the peer's log, the two have one history that far, and the peer is believed that far. Any other peer is believed as before.

**Test.** `a_leader_learns_of_a_complete_index_beyond_its_snapshot_from_a_peer_whose_log_it_holds` in `crates/consensus`. It fails without the fix, and passes if the fix of bug 204 is undone.

**Cost.** None. A successor that needs no backfill asks nobody for the complete index, as ever, and a test showed it to wait in the same way. So does one whose peer has entries that it lacks.
Those waits are [bug 210](bug-210-successor-asked-nobody.md), which is fixed.

**Second reading.** Nothing was found, by reading. A position includes its leader's nonce, so a peer whose last one is in the leader's log has no entry of another history.
A relayed chunk keeps the last position and the complete index of one sender, and the index still rises no further than the leader's commit.
