# Bug 93: at a first start, a clone still counted beside its original

**How it showed.** It was found by reading the fix of bug 60. A founded replica took its first floor, and was cut off before it could tell of that. A clone of its volume then began the shard with the same peers.
Later each of the two reached one peer, and the original helped to elect a leader that lacked a commit, although `strict` was on.

**Cause.** No seat was claimed while no seat was known to have taken part. So the two disks were the same holder.

**Fix.** That exception is gone. Under `strict`, every start without a mark claims its seat. A founded disk does so only once every peer and every other shard has answered, and none knows better.

**Test.** `under_strict_a_clone_does_not_count_beside_its_original_at_a_first_start_either` in `crates/consensus`, which failed without the fix.

**Cost.** A first start, also after a restore, takes up to three more syncs.

**Second reading.** A crash between the claim and the floor, and a marked original beside a clone, were followed through the code, and neither loses a commit.
The fix did widen the window of [bug 94](bug-94-never-took-part.md), which has since been fixed. With syncs of 100 ms on one replica and 20 ms on its peers, a cut left it waiting at 22 of 600 moments a millisecond apart under `strict`, and at none without.
