# Bug 496: a doubling ended streams that had caught up

**Found by** an independent tester of resharding (a model).

**How it showed.** With a retention, streams got `cursor_expired` at a doubling, and a webhook exited at every start. It took a shard whose last events were two starts of terms, as after two restarts, and which was then quiet for a retention.

**Cause.** Each half may begin terms of its own, so `Front::fork` walked back over all trailing starts of terms. Those from before the pause may be forgotten, and a reader that went back to the fork was refused.

**Fix.** The books note their last event when the pause begins, and the fork is never before it.

**Test.** `the_fork_is_after_the_terms_that_began_before_the_pause`.
