# Bug 597: with slow peers, a busy wallet still could not be swept

**Found by** an independent tester of the fix of [bug 561](bug-561-busy-wallet-waited-for-ever.md) (a model).

**How it showed.** A shop had 98 of a `max` of 100, and customers kept paying it 5 at the instant tier. At a round trip of 100 ms, its sweep and its overdraft got `funds_pending` at every sending.

**Cause.** Each waits for its roll call, and then for the offers that had come by the end of that call. Together these outlasted `funds_wait_ms`. The resend called the roll again, and met newer offers.

Looking for the same mistake, we found that a busy wallet with no ceiling could not be swept either, if its pending value took longer than `funds_wait_ms` to become final. Each resend was narrowed to include newer pending value.

**Fix.** Both wait for a fixed set of offers, so they now wait on until those have ended, within the limit of every wait: six times `funds_wait_ms`. If the roll call has missed a shard, they give up as early as before.

A resend cannot carry on with the first sending's roll call. Its client may have been told of more money in between, which a decline or a sweep must count.

**Tests.** `nor_do_they_if_their_shard_is_slow` and `a_sweep_of_a_busy_wallet_waits_for_the_pending_value_that_it_includes`, in the stories of `bounds.rs`.

**Cost.** Such a transfer can hold up its wallet's later payments for 1.5 s instead of 250 ms. If a roll call and an offer together take longer than 1.5 s, `funds_wait_ms` is too short for that network, and must be raised.
