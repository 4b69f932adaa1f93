# Bug 260: a holder that got heartbeats but no entries could hold up its seat's move without bound

**How it showed.** By a second reading of [bug 241](bug-241-short-stall-left-a-moved-folder.md), whose fix caused it, and then in a test of three replicas on a simulated clock.
The link to the old holder lost every append that had entries. Depending on when the joiner began to report, the seat moved at once, after 40 s, or not within a minute. It was not seen with real processes.

**Cause.** The leader waited for as long as the holder was caught up and lacked the entry. Such a holder refuses one heartbeat and takes the next, so it counts as caught up for 50 ms of every 100.
The joiner reports every 100 ms, so each report could fall into that half.

**Fix.** The wait also ends four election timeouts after the leader applied the entry that named the joiner.

**Why that is safe.** The wait protects no data. A move without it is the move as it was before bug 241, and at worst the old folder stays.

**Test.** `nor_does_one_that_gets_heartbeats_but_no_entries` tries twenty phases, and fails without the fix.

**Cost.** None. A holder that is silent for one election timeout was already not waited for.
