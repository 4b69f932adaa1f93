# Bug 106: a lost credit did not halt its channel

**How it showed.** Alice paid Bob across shards, and was told `completed`. His shard was then started on an older copy, with `trust-disk`. The channel stayed open, and the status showed nothing wrong with it.
It halted only once Alice's shard had taken another payment, which then stayed in escrow.

**Cause.** A source never sends a receipt again once it has been reported, and it takes a report that lags for an old one. So neither end compared its place with the other's.

**Fix.** Every link opens with the number of the last receipt that has been reported. A leader whose books have not got that far halts the channel, after a barrier has shown that it has not merely been deposed.

**Test.** `a_lost_credit_halts_its_channel_although_no_other_payment_follows`, which was seen to fail without the fix.

**Cost.** A few bytes when a link opens, in protocol 14.

**Second reading.** It looked for a halt of an honest channel after a failover, a restore or a move, and from a stale or repeated report, and found none. A report is made from committed books, a leader exists only once it has applied all that its predecessors committed, and a deposed one passes no barrier.
But both ends went on taking payments into the escrow of a halted channel, which is [bug 137](bug-137-escrow-of-a-halted-channel.md).
