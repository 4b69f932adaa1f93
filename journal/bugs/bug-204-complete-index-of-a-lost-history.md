# Bug 204: a backfill believed the complete index of a lost history

**How it showed.** By a second reading of [bug 195](bug-195-parted-log-without-a-lineage.md), and then in a unit test. It needs a shard that has lost commits. A peer that still has them holds the leader's snapshot if the histories part after it, and so it answers a backfill.
The leader took that peer's complete index for its own, up to its commit index. Log-only replicas could then skip entries of the new history that no majority held while complete.

**Cause.** The fix of bug 195 removed the leader's check of a chunk against its commits. That check had caught this, but only if the chunk reached the place where the histories part.

**Fix.** The leader believes a peer's complete index only up to the position at which its own log begins. Both histories are the same that far, and a backfill needs no more.

**Test.** `a_backfill_takes_no_word_for_the_complete_index_beyond_the_position_that_it_has_named` in `crates/consensus`, which fails without the fix. It shows the wrong index. No loss that follows from it has been staged.

**Cost.** None. The term's first commit with complete replicas raises the index further.

**Second reading.** The fix did have a cost, which is [bug 207](bug-207-complete-index-believed-too-little.md). By reading, it believes nothing that the last release did not.
A peer whose log begins beyond the leader's snapshot judges by its lineage whether it holds that, so one of a lost history whose lineage cannot tell is still believed up to there. That was staged later, and is [bug 209](bug-209-lineage-could-not-tell.md).
