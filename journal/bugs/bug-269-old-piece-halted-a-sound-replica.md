# Bug 269: a follower's piece that waited for the disk halted a sound replica once that follower led

**How it showed.** By reading the fix of [bug 252](bug-252-comparison-held-up-commits.md), which caused it, and then in a test. A follower lent events of a lost history, and the asker's read hung.
That follower got the right history and was elected. When the read ended, the asker halted as diverged, although its events were right.

**Cause.** Only the leader's word halts a replica. But the asker looked at who led when the comparison ended, and not when the piece came.

**Fix.** The donor must have led at both times.

**Why it is safe.** The piece is still refused, and the fetch still ends. If the leader does contradict the asker, the first later fetch that goes to it shows that.

**Test.** `a_piece_from_before_its_donor_led_does_not_halt_the_asker` in `replica` fails without the fix.

**Cost.** A replica that has diverged may need one more round of fetches to find out. No format changes.

**Second reading.** Nothing was found by reading. Each fetch begins with an empty inbox, so a follower's piece cannot keep a later fetch from halting a replica that has diverged.
A donor that led at both times, but in different terms, still halts the asker, as its piece would have done on arrival before the fix of bug 252.

**A reading with tests.** It found no bug. Its test fails if the fix is undone, and `a_lost_event_is_found_in_what_was_read_in_the_background` fails if no piece can halt the asker.
No test failed if only the latest piece decided, or if a follower's piece was remembered for the whole fetch. `a_followers_piece_speaks_for_no_leader_until_the_inbox_has_been_empty` now fails for both.
