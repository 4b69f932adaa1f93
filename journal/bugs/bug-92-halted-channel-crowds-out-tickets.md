# Bug 92: those who followed payments over a halted channel kept other tickets out

**How it showed.** It was found in a second reading of [bug 62](bug-62-followers-crowd-out-tickets.md), and shown by a test of the leader. With much escrow for a shard whose channel had halted,
the ticket of a payment within the payer's shard was refused as `overloaded`.

**Cause.** The fixes of bugs 39 and 62 ask whether the link to the payee's shard is live. A halted channel is never probed again, so its link stays live although nothing is ever credited.

**Fix.** Both now treat a halted channel like a dead shard.

**Test.** `those_who_follow_payments_to_a_dead_shard_leave_room_for_other_tickets` now has that case too, which was seen to fail without the fix.

**Cost.** None.

**A second reading.** It read the other uses of a live link, and found none that gives out room. The changed test keeps both of its earlier cases.
