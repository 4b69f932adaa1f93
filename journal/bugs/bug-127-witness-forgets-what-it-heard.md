# Bug 127: a witness left out the commits that it had only heard of

**How it showed.** It was found in a second reading of [bug 121](bug-121-witness-omits-queued-credits.md). Alice redeemed 70, and her shard then answered another's roll call, in a frame that named that commit.
Every volume of her shard went back across a reboot. The other shard, which had run all along, answered with an older position, and Alice had her 70 again.

**Cause.** Every frame names its sender's last commit, but a witness kept that only if the frame made it log something. A halted channel, a follower and a leader that was deposed with ops in its queue all dropped it.

**Fix.** Every replica remembers the latest commit that any frame from each shard has named, and tells of that too. This replaces the search of the leader's queue.

**Test.** The story `and_of_a_commit_that_it_has_only_heard_of`. Without the fix, a replica rejoins without a commit. The story of bug 121 passes unchanged.

**Cost.** One look-up in a small map for each frame. What is not logged ends with the witness's process, so it does not help after a power cut of the whole cluster.

**Second reading.** A frame that is read only after the answer was still acted on, which is [bug 149](bug-149-late-frame-from-a-lost-history.md). What a frame names is always a true commit, so remembering it refutes no honest shard.
