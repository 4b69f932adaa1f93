# Bug 499: a doubling was refused straight after a recovery

**Found by** an independent tester of resharding (a model).

**How it showed.** `reshard` exited with 3 straight after `set --reset recovering`, and before that after `store detach`.

**Cause.** Every replica judged its shard's state from its own books, and a follower's lag by up to a heartbeat. The first fix excused followers only from the check of the store.

**Fix.** Only leaders judge what their shard has logged, as they do again during the pause. Followers answer for their own server. So the command has nothing to wait out.

**Test.** `test_a_doubling_can_follow_a_recovery_at_once`.
