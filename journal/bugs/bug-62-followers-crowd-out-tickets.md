# Bug 62: those who followed payments to a dead shard kept other tickets out

**How it showed.** It was found in a second reading of [bug 39](bug-39-dead-shard-fills-desk.md), and shown by a test of the leader. With much escrow for a dead shard,
the ticket of a payment within a healthy shard was refused as `overloaded`. Its payer would have heard of a revert late, though never wrongly.

**Cause.** A client follows each debit until it is credited, by a resend or by its ticket, and each such request waits 2 s before it is sent again. All of them share one budget,
of which a connection gets about 44,000 requests, and far fewer on a shared server. Those for a dead shard filled it, and refilled it for as long as that shard was dead.

**Fix.** While there is no live link to a payee's shard, its resends and tickets leave the last eighth of the budget to the others.

**Test.** `those_who_follow_payments_to_a_dead_shard_leave_room_for_other_tickets`, which fails without the fix.

**Cost.** Those requests are told to ask again an eighth sooner. The ticket of a lost payment to the dead shard itself still takes its turn among them.

**Second reading.** It looked for other ways into that budget, and for other payments that are never credited. Requests that wait for a lapsed lease use it too, but only until a barrier passes.
A halted channel escaped the fix, which is [bug 92](bug-92-halted-channel-crowds-out-tickets.md).
