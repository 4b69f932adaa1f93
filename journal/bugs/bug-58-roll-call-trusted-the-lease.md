# Bug 58: a replaced leader could get a funded payment rejected

**How it showed.** By reading the one excuse that [bug 47](bug-47-oracle-excused-absent-shards.md) had left in the oracle, and then in a story. A leader was cut from its followers, and its clock stopped,
as that of a suspended virtual machine may. Its successor, which could not reach the payee's shard, acknowledged a debit. The payee spent the money, the old leader said that nothing was on its way,
and the spend was rejected for good.

**Cause.** A leader gave its word in a roll call whenever it held its lease, and a lease rests on clocks.

**Fix.** The word waits for a read index, like any read, so no clock has a part in a rejection. Offers that a caller may be waiting for still leave at once. The oracle's excuse is gone.

The changed timing made `news_of_a_move_spreads_at_once` fail, which showed an older fault. A leader that first heard of a change to its own shard from a greeting did not pass it on for up to 2 s. It now does at once.

**Test.** `a_replaced_leader_whose_clock_has_stopped_gets_no_funded_payment_rejected`. Two stories under `funding::` kept a payment tentative by isolating its leader, and expected a rejection meanwhile.
Such a leader can no longer vouch, so they now slow its disks.

**Cost.** A decline takes one more round trip, between each leader and its followers, and up to `read_wait_us` on a busy shard. Each poll makes an idle leader send a heartbeat, and the hub gives its own word in a frame of its own.

**Second reading.** It found no other final answer that rests on the lease, and no way for a late reply to reach another poll. Waiting calls are bounded by their callers' pauses, and dropped after 2 s.
The story fails if the lease is trusted again. The extra round trip outlasted the hub's timeout across zones, which is [bug 75](bug-75-hub-timed-out-across-zones.md).
