# Bug 173: a copy of the log never went on once a snapshot had overtaken it

**How it showed.** By a second reading of [bug 168](bug-168-slow-peer-holds-up-a-copy.md), and then in a test. A replica had received its leader's snapshot, and the leader failed while it was being saved.
Meanwhile the replica began to copy the longer log of a log-only peer. Once the snapshot was installed, the copy stood still. The two were a good majority, and had elected nobody after ten simulated minutes.
Nothing was lost. The last release has the same line.

**Cause.** The replica's log now began after the position at which it was asking. No chunk could fit, so it asked for the same one again and again. The peer went on answering, and only a leader or a restart would have begun the copy anew.

**Fix.** If a chunk begins before the log does, the peer is next asked for what follows the log's end. The rules on which entries may be copied are unchanged.

**Test.** `a_copy_of_the_log_goes_on_from_a_snapshot_that_has_overtaken_it` in `crates/consensus`, which fails without the fix.

**Cost.** None.

**Second reading.** Nothing was found, by reading or in 300 runs with late, repeated and lost messages, in 260 of which the snapshot was ahead of the copy. The new position is only asked for, and a chunk is still taken only after a position that the log holds. A peer whose log parts before the snapshot contradicts a commit, so it is not asked again at once.
