# Bug 260: a holder that got heartbeats but no entries could hold up its seat's move without bound

**How it showed.** By a second reading of [bug 241](bug-241-short-stall-left-a-moved-folder.md), whose fix caused it, and then in a test of three replicas on a simulated clock.
The link to the old holder lost every append that had entries. Depending on when the joiner began to report, the seat moved at once, after 40 s, or not within a minute. It was not seen with real processes.

**Cause.** The leader waited for as long as the holder was caught up and lacked the entry. Such a holder refuses one heartbeat and takes the next, so it counts as caught up for 50 ms of every 100.
The joiner reports every 100 ms, so each report could fall into that half.

**Fix.** The wait also ends four election timeouts after the leader applied the entry that named the joiner.

**Why that is safe.** The wait protects no data. A move without it is the move as it was before bug 241, and at worst the old folder stays.

**Test.** `nor_does_one_that_gets_heartbeats_but_no_entries` tries twenty phases, and fails without the fix.

**Cost.** Only the folder of a very slow holder, as below. A holder that is silent for one election timeout was already not waited for.

**Second reading.** It found no fault in the fix. Without the limit the test above fails, and the three other new tests pass, since they only guard what was right before.
The fixture's new `hung` field withholds one seat's syncs. It is unset in every older test, so their timing, workload and assertions are as they were.

The limit did take some force from the test of bug 241, which waits five seconds, and so passed even with a leader that always waited for the whole limit.
`the_wait_for_a_holder_ends_as_soon_as_it_has_logged_the_joiner_or_has_fallen_silent` looks after two election timeouts, and fails with such a leader.
A holder that answers but takes more than four election timeouts to log its joiner may now keep its folder. `up` warns of that.
