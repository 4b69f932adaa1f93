# Bug 270: on a slow path a copy that broke off never got going again

**How it showed.** In a test with a path that carried two pieces a second. A fetch broke off with a window under way, and the copy made no more progress in 200 s.

**Cause.** The first piece of the next stream waited behind that window for over a second. So the asker gave the stream up and asked the next donor, whose window filled the path again.

**Fix.** While a new stream is unanswered, each piece of events or pages that arrives from any peer starts its timeout again.

**Why it is safe.** Only a timeout changes, and no such piece is taken. An abandoned stream sends at most its window, so a dead donor is still left.

**Test.** `the_copy_ends_although_new_streams_wait_behind_old_ones_on_a_slow_path` in `replica` fails without the fix.

**Cost.** A dead donor is left later, by the time that the earlier pieces take to arrive. A path must still carry one piece within a second. No format changes.

**Second reading.** Nothing was found by reading. Only a stream that is open and unanswered waits longer, and notices and refusals do not prolong it. An abandoned stream is never answered, so it stops at its window.

**A reading with tests.** It found no bug. Its test fails if the fix is undone. No test fails if a stream that has been answered waits longer too, which would only delay its timeout.
