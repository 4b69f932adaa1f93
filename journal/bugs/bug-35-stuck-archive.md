# Bug 35: a replica whose archive was stuck was elected, and never replaced

**How it showed.** A replica that could apply nothing still stood for election, counted as caught up, and was handed the lead. As a leader it committed its
entries and answered nobody, for as long as its archive was stuck. A leader whose archive was only behind refused every payment, just as long.

**Cause.** Consensus judged a replica by its log alone, and the log was fine.

**Fix.** A replica that can apply nothing does not stand. One whose archive is behind or full tells its leader that it is unwilling, so it is no heir. A leader
that has been in either state for 2.5 s hands over to a willing follower. If there is none, as when the whole shard is overloaded, it stays, since it can still
answer reads and an election would gain nothing.

**Tests.** Three tests in `crates/consensus/tests/shard/paused.rs`, and four stories from `a_leader_whose_archive_is_stuck_hands_over_and_does_not_get_the_lead_back` on.

**Cost.** A move waits while a replica that it needs has an archive that is behind. A replica whose archive is behind, but not full, can still win an election, and then hands over after 2.5 s.

**Second reading.** The three tests and three of the four stories fail without the fix. The fourth shows that a leader does not leave for nothing.
A successor that cannot be elected broke the fix, which is [bug 64](bug-64-handover-to-the-same-follower.md).
