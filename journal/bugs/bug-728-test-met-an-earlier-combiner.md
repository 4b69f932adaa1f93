# Bug 728: a test of the Python client met an earlier test's combiner

**Found by** CI. The fault was in the test.

**How it showed.** `test_a_call_by_the_combiner_itself_does_not_wait_for_it` failed once, since its call had run on the caller's thread.

**Cause.** A process has one combiner. If an earlier test's thread was in its last 20 ms, it took the call, ended, and rightly handed the call back.

**Fix.** The fixture `combining` gives each test a new combiner. No assertion has changed.

**Test.** Begun 0 to 30 ms after a combined call, the test failed 25 of 60 times before, and never afterwards.
