# Bug 316: the advice after a power cut named a remedy that can create money

**How it showed.** After a power cut from which one machine did not return, the status, the alert and the documents advised `tollgate vouch`, and did not say that it turns reconciliation off.
In a story, four volumes of one shard had gone back. After `vouch` on both shards, the same 80 was redeemed twice. With an empty replica in the dead one's place, the shard waited, as it should.
Where nothing had gone back, that empty replica restored service in 3 s.

**Cause.** The advice was written before reconciliation existed, when `vouch` gave up less.

**Fix.** Every remedy lists the safe steps first. `vouch` and `trust-disk` come last, with what they risk, and `vouch` repeats that when it is run.

**Test.** `a_command_that_turns_a_check_off_is_advised_last_and_with_its_risk`.
