# Bug 15: a reused key got no 409 while the first payee's shard was down

**How it showed.** A payment was in escrow for a dead shard, and its own shard changed leader. Another payment under the same key then got no answer until its deadline.

**Cause.** A new leader cannot know whether an inherited receipt has been credited, so it tells no status of it. The conflict was found only when a status was told.

**Fix.** Which transfer owns an ID never changes once the books have it. So a resend that differs is answered at once, whatever the status, and with no barrier.

**Test.** The story `a_reused_key_is_a_conflict_also_while_the_first_payees_shard_is_down`.

**Cost.** None.

**Second reading.** It looked for other places where a conflict waits for the payee's shard. A resend that joins its rival before that commits can wait for a new leader's first contact, which takes 750 ms at most.
A deposed leader's conflict is still true, since its books are committed. The story fails without the fix.
