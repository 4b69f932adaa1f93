# Bug 43, in part: two shards that missed each other's moves never met

**How it showed.** Every seat of shard 0 was moved while shard 1 was down, and then the other way round. With all machines up, a payment between them stayed in escrow (F8).

**The cause.** Each shard knew only addresses that the other had left, and a move never asked who could still find its shard.

**The fix.** Each leader tells the others, on their links, which generations of their seats it has heard of. A shard refuses to move a seat, or to name a joiner for it,
unless every other shard knows one of its remaining seats. What all have heard is committed with each move, as `heard_of` in the cluster file,
so a new leader can go by it while a shard is away. It is not in the books, since that would change the format of backups.

**The tests** are the stories `a_shard_keeps_the_last_seat_that_an_absent_shard_knows` and `a_new_leader_knows_which_seats_an_absent_shard_had_heard_of`.

**The cost.** While a shard is away, each other shard can move all its seats but one, even if that one is dead. The refusal names the shard to bring back. `heard_of` lags by one move,
so after an election the seat that moved last does not count as known until the absent shard returns. Links carry one more kind of item (protocol 13), and the cluster file has one more field.

**What remains.** A leader says what it has heard before its followers have saved that. Two shards still lose each other if the seat that each has kept dies.
