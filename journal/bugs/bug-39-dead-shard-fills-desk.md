# Bug 39: payments to dead shards made a healthy one refuse everything

**How it showed.** With two of four shards down and little memory, 30,000 fast payments to them entered escrow. The payer's shard then refused every payment as `overloaded` for 10 s, even one within the shard.

**Cause.** A leader keeps each sender on its desk for 10 s, to tell it of the credit, and those count against its limit on transfers under way. The windows towards the dead shards were larger than that limit.

**Fix.** While the desk is over half full, the sender of a debit in escrow is told to ask again: at once if there is no live link to the payee's shard, and otherwise after half a second.
It comes back as a resend, which has a budget of its own that cannot fill the desk.

**Test.** `payments_to_a_dead_shard_leave_room_for_others`.

**Cost.** A crowded leader gets one more request for each payment whose credit takes over half a second. A burst that fills the desk in the second before a shard is known to be dead still causes refusals, for 750 ms at most.

**Second reading.** The budgets of resends and lookups together come to 82% of the desk, so they cannot fill it. The test fails without the fix, and the first reproduction passes.
But the senders who come back filled their own budget, which every ticket needs. That is [bug 62](bug-62-followers-crowd-out-tickets.md).
