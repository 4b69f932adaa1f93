# Bug 245: a recalled handover released a follower that had restarted

**How it showed.** In a second reading of [bug 214](bug-214-twin-ended-the-lease.md), and then in a test. A leader of three asked a paused follower to take over, gave that up, and took a new lease on the word of the other.
That one restarted, and got its floor from the heir and a clone of the leader. The heir then woke, read the old request, and was elected after 23 ms. The original could say `tentative` for the rest of its lease. No money moved twice.

**Cause.** The restarted follower was loyal, as that bug's fix demands. But a ballot for a handover overrides loyalty unless the follower has heard it recalled, and only the process before it had heard that.

**Fix.** A process that has heard no leader takes no ballot for a release.

**Why it is safe.** A release matters only to a loyal replica. One that has heard no leader is loyal only beside a possible twin, and only for a lease from its start. So this puts off a vote for that long at most.
The first append that it takes tells it of every recall.

**Test.** `nor_does_a_restarted_follower_take_a_recalled_handover_for_a_release` in `crates/consensus`, which fails without the fix.

**Cost.** A handover cannot count on such a follower until that has heard the leader. No format changes.

**Second reading.** It found no fault. The test fails without the fix. In 3,000 random runs of three and five seats, a handover was recalled amid a twin of the leader, restarts, reboots and lost messages.
Without the fix 416 elected a successor within the lease, and with it none.
Handovers were timed at first starts, after power cuts, in rolling restarts and moves, just after a follower's restart, and just before the leader's death. Each case ran 200 times with three seats and with five.
The fix changed no median by more than 0.25 ms and no maximum at all, and the longest wait was 0.53 s. All of this was in the simulated shard. Balancing was not run, but only the handover that it uses.
