# Bug 43, in part: two shards that missed each other's moves never met

**How it showed.** Every seat of shard 0 was moved while shard 1 was down, and then the other way round. With all machines up, a payment between them stayed in escrow (F8).

**The cause.** Each shard knew only addresses that the other had left, and a move never asked who could still find its shard.

**The fix.** Each leader tells the others, on their links, which generations of their seats it has heard of. A shard refuses to move a seat, or to name a joiner for it,
unless every other shard knows one of its remaining seats. What all have heard is committed with each move, as `heard_of` in the cluster file,
so a new leader can go by it while a shard is away. It is not in the books, since that would change the format of backups.

**The tests** are the stories `a_shard_keeps_the_last_seat_that_an_absent_shard_knows` and `a_new_leader_knows_which_seats_an_absent_shard_had_heard_of`.
`two_shards_that_missed_each_others_moves_meet_at_one_seat_that_was_kept` plays the whole case.

**The cost.** While a shard is away, or its channel has halted, each other shard keeps one seat, even if that one is dead. The refusal names the shard to bring back. `heard_of` lags by one move,
so after an election the seat that moved last does not count as known until the absent shard returns. Links carry one more kind of item (protocol 13), and the cluster file has one more field.

**A majority is kept.** One seat was not enough, since two shards lost each other if the seat that each had kept died. A replica that is up now moves only if every other shard knows a majority of the seats without it.
A replica that its leader has not heard for an election timeout may still be replaced, as long as one known seat stays. It leads nobody to its shard, and refusing would only bring the shard nearer to losing its majority.
So a shard can be found unless a majority of the replicas that the other knew of have died.
`two_shards_that_missed_each_others_moves_meet_although_each_loses_a_replica` and `a_shard_keeps_a_majority_of_the_living_seats_that_an_absent_shard_knows` fail without this.
It costs more refusals: while a shard is away, each other shard can move only a minority of its running replicas. An operator who must move another can stop it first.

**What remains.** Two shards still lose each other if that majority dies on both sides, one replica after another, while they are apart and no third shard or shared cluster file tells either of the other.
The expected failure `two_shards_meet_although_the_seats_that_they_kept_are_dead` shows it. Moving no running replica at all would only raise the number of deaths that it takes.
A leader also says what it has heard before its followers have saved that. It then has to die for good before it tells them, and the other shard has to forget it in the same way.
And no shard can refuse a change of address, so two shards whose machines all get new ones must be given a file that has both.

**A second reading** looked for a refusal that makes a command hang. `move`, `replace` and `shrink` ask again for 5 s, and then fail with the leader's reason. A leader is silent when it will not seat a joiner,
but the entry that names a joiner also records what allowed it, and any other move ends the joining. Both stories fail without the refusal, and the case that first showed the bug is now refused at its third move.

**A third reading** ran about ninety random `move`, `replace`, `shrink` and `expand` commands under load, in both layouts. In each, one machine or all were killed at a random moment, or one was wiped or put back to an earlier copy, and half of the commands were killed too.
With five seats every command could be completed, and every payment and balance was right at the end. With three seats both runs stopped, when a wipe struck while a newcomer was still catching up.
Two of three disks were then empty, and the shard rightly waited for an operator.

**A fourth reading** looked for a move that the majority rule refuses for good. A replica that answers but is of no use, such as one whose disk hangs, counts as running, and may have to be stopped before it can move while a shard is away.
A leader that was elected a moment ago takes a replica that it has not yet heard for dead, and applies the weaker rule to it. Neither was changed, since the first has a way out and the second is no worse than before.
