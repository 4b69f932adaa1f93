# Bug 268: a replica whose read hung kept its donor's loan for good

**How it showed.** By reading the fix of [bug 252](bug-252-comparison-held-up-commits.md), which caused it, and then in a test. The asker's disk hung in a comparison, and the donor kept its loan without end.
A shared server lends only a few copies at a time, so one hung disk could keep sound replicas of other shards from that donor.

**Cause.** The asker answered the donor every second while it waited for its own disk.

**Fix.** It is silent meanwhile, so the loan ends after 5 s. It keeps the pieces that it has.

**Why it is safe.** The same pieces are compared and taken when the disk answers, so each stream still makes progress. If the loan has ended, the stream times out and another is opened, as after any loss.

**Test.** `a_disk_that_hangs_keeps_no_loan_from_others_and_the_copy_ends_when_it_answers` in `replica` fails without the fix.

**Cost.** If one read takes over 5 s, the asker waits a second and opens a new stream after each window. No format changes.

**Second reading.** Nothing was found by reading. Pieces are taken before the timeout is looked at, so a stream whose read has just ended is not given up. Pages need no read, so the end of a loan cannot keep restarting them.
A replica whose read hangs still keeps its own server's turn at fetching.

**A reading with tests.** It found no bug. Its test fails if the asker answers during its read again. Five tests fail if it is silent but lets its stream time out.
