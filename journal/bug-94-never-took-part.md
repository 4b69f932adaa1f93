# Bug 94: a replica that has never taken part does not count toward a majority (open)

**How it showed.** In seeds 2516 and 6919 of the liveness tests in `crates/consensus`, a replica was cut off after its peers had heard it, and before its own first start had ended. The others elected a leader.
Later a majority needed that replica while another was away, and it waited although no disk had been lost. The wait ends when the absent replica returns, or with `trust-disk`.

**Cause.** Since [bug 63](bug-63-founded-witnesses.md), a founded disk needs a leader or every peer until it has itself taken part. Its peers cannot tell it from a disk that took part, was lost, and was founded again.

**Why it is open.** Trusting that disk would bring bug 63 back, which loses commits. A fix needs one more round in a first start: each founded disk syncs a random name, and nobody takes part before it has synced the names of all its peers.
A peer could then tell the two cases apart. That changes the format of the log and the protocol, and has not been tried. The window is the few syncs of a shard's first start, and it closes once the replica hears a leader.

**Test.** `a_majority_commits_although_one_of_it_was_cut_off_during_its_first_start` in `crates/consensus`, which is expected to fail.
If a random liveness run stalls with such a replica in its majority, it heals the other replicas, and then demands a commit within 10 s.

**Second reading.** That healing excuses more than this bug. See [the reading](review.md#false-alarms-and-first-starts).
