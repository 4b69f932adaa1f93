# Bug 43, in part: two shards that missed each other's moves never met

**How it showed.** Every seat of shard 0 was moved while shard 1 was down, and then the other way round. With all machines up, a payment between them stayed in escrow (F8).

**The cause.** Each shard knew only addresses that the other had left, and a move never asked who could still find its shard.

**The fix.** Each leader tells the others, on their links, which generations of their seats it has heard of. A shard refuses to move a seat, or to name a joiner for it,
unless every other shard knows one of its remaining seats. What all have heard is committed with each move, as `heard_of` in the cluster file,
so a new leader can go by it while a shard is away. It is not in the books, since that would change the format of backups.

**The tests** are the stories `a_shard_keeps_the_last_seat_that_an_absent_shard_knows` and `a_new_leader_knows_which_seats_an_absent_shard_had_heard_of`.
`two_shards_that_missed_each_others_moves_meet_at_one_seat_that_was_kept` plays the whole case.

**The cost.** While a shard is away, or its channel has halted, each other shard can move all its seats but one, even if that one is dead. The refusal names the shard to bring back. `heard_of` lags by one move,
so after an election the seat that moved last does not count as known until the absent shard returns. Links carry one more kind of item (protocol 13), and the cluster file has one more field.

**What remains.** A leader says what it has heard before its followers have saved that. Two shards still lose each other if the seat that each has kept dies,
as the expected failure `two_shards_meet_although_the_seats_that_they_kept_are_dead` shows. That takes operators who never shared a cluster file.
To keep a majority of the seats would close it, since every living majority would then have one. We did not build that: while any shard was away, a shard of three could replace one seat at most, and often not the dead one.

**A second reading** looked for a refusal that makes a command hang. `move`, `replace` and `shrink` ask again for 5 s, and then fail with the leader's reason. A leader is silent when it will not seat a joiner,
but the entry that names a joiner also records what allowed it, and any other move ends the joining. Both stories fail without the refusal, and the case that first showed the bug is now refused at its third move.
