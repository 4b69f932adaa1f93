# Bug 236: a donor lent its books without a seam if it had trimmed its archive since it was asked

**How it showed.** By reading the fix of [bug 223](bug-223-copy-joined-two-histories-without-a-seam.md), and then in a test of a loan. It needs a shard that has lost commits, and a retention.
A donor was saving newer books that it had fetched itself. The save ended after a request had been granted and before its first piece was made, and it trimmed the archive beyond the seam.
The asker got the older books and no seam, and kept its lost events beside them. It then skipped a payment whose key the lost history had decided, and so had wrong books.

**Cause.** A donor told the asker to give up its events only if the *lent books* had forgotten the seam. Whether the *archive* still had it was asked before, in `may_lend`, and a save trims the archive on another thread.

**Fix.** A piece whose seam the lent books remember, and the archive does not give, is a refusal. The asker turns to the next donor.

**Why it is safe.** It only refuses, and it goes by the very read that makes the seam, so no race remains. A new request gets the donor's present books, whose seam is there if it may lend at all.

**Test.** `a_donor_that_has_dropped_the_seam_since_it_was_asked_lends_nothing` in `replica`, for a first piece of pages and for one of events. It fails without the fix.

**Cost.** A copy that is so slow that the retention overtakes it begins its pages again up to one stretch of events sooner than it did. No format changes.

**Second reading.** Nothing was found. An honest donor has every event that its present books remember, and a horizon never forgets the last event, so the refusal cannot repeat for ever. The test fails without the fix.
The changed tests of a fetch are as strict as before. With the fix of bug 223 taken out, its test now fails, and so do the random copies with joiners. Both backfill tests fail if a leader takes an answer whose anchor it lacks.
