# Bug 249: a lookup without a wait took 10 s to give up on a slow shard

**How it showed.** In the second reading of [bug 224](bug-224-slow-shard-got-a-503.md). [The API](../../docs/api.md#errors) gives a shard 5 s, and a gateway that is stopping answers requests for only 6 s.

**Cause.** Such a lookup asked with a deadline of 5 s, and then asked once more, as a lookup does whose wait has run out. The fix of bug 224 had raised that last deadline from 1 s to 5 s.

**Fix.** A lookup without a wait asks once.

**Test.** `a_lookup_without_a_wait_gives_a_slow_shard_its_deadline_only_once` was seen to fail without the fix.

**Cost.** If its shard is overloaded, it gets the 429 without a second try, as other reads do.

**A second reading** found no fault. The test fails without the fix. A lookup with a wait takes the same steps as before, and one without ends in the same question as before, whose token the shard checks.
