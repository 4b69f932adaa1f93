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

**That was not enough.** Two shards still lost each other if that majority died on both sides, one replica after another, while they were apart. The last section fixes that.
A leader also says what it has heard before its followers have saved that. If it then dies for good, and the other shard forgets in the same way, they are lost just as if those replicas had died.
No shard can refuse a change of address, so two shards whose machines all get new ones must be given a file that has both.

**A second reading** looked for a refusal that makes a command hang. `move`, `replace` and `shrink` ask again for 5 s, and then fail with the leader's reason. A leader is silent when it will not seat a joiner,
but the entry that names a joiner also records what allowed it, and any other move ends the joining. Both stories fail without the refusal, and the case that first showed the bug is now refused at its third move.

**A third reading** ran about ninety random `move`, `replace`, `shrink` and `expand` commands under load, in both layouts. In each, one machine or all were killed at a random moment, or one was wiped or put back to an earlier copy, and half of the commands were killed too.
With five seats every command could be completed, and every payment and balance was right at the end. With three seats both runs stopped, when a wipe struck while a newcomer was still catching up.
Two of three disks were then empty, and the shard rightly waited for an operator.

**A fourth reading** looked for a move that the majority rule refuses for good. A replica that answers but is of no use, such as one whose disk hangs, counts as running, and may have to be stopped before it can move while a shard is away.
A leader that was elected a moment ago takes a replica that it has not yet heard for dead, and applies the weaker rule to it. Neither was changed, since the first has a way out and the second is no worse than before.

## Asking the gateways

**The cause** of the rest was that only replicas were ever asked. A machine that has given up its seat, and a spare one, still runs `up` and a gateway, which know where the seats are now.

**The fix.** Each second `up` fetches the cluster file of one other machine's gateway, in turn. Now and then it goes on to a machine that only the last gateway knew.
If a seat has a later generation there, `up` dials that replica, checks its machine's certificate, and asks for its own entry. It leaves that entry in `cluster.newcomer`, and the machine's servers treat it as a call from that replica: they believe it if it bears its shard's seal.
They then call the newcomer, which checks their seals in turn, and the two exchange files as usual.

**Why it is safe.** Nothing of the gateway's file is kept ([bug 30](bug-30-gateway-forges-cluster-file.md)), and nothing of the replica's but its own entry. That replica could have sent the same entry under the same certificate by calling,
and it meets the same check. So a removed machine gains nothing that it did not have ([bug 31](bug-31-cluster-file-believed-and-unbounded.md)). To merge the replica's file in `up` would have been shorter, but any machine with a certificate could then have taken seats.
A lying gateway can make `up` begin four TLS handshakes with addresses of its choice in each of its turns, and cannot keep other gateways from theirs.

**The tests.** `two_shards_meet_although_the_seats_that_they_kept_are_dead` now runs with real processes, in both layouts, and its last payment never ends without the fix. `a_replica_that_a_gateway_names_is_not_believed_without_its_seal` runs a lying gateway and server.

**The cost.** Each machine makes one more TLS handshake a second, and fetches the cluster file once more, where it did so twice. A whole round takes a second for each machine, or two for one that is silent, and up to twice that while gateways know machines that it does not. No format or protocol has changed.

**A second reading** looked for ways to deceive or burden `up`, by reading alone. It found one, [bug 243](bug-243-gateway-sends-a-huge-cluster-file.md). These do not work:

| the attack | why it fails |
|---|---|
| A gateway leaves `root_token_hash` out of its file, so that no certificate is checked | A client that has a CA refuses such a file |
| It puts two machines at one address, so that one's connection speaks for the other | Connections are shared only under one machine's name |
| A removed machine spells its name in other letters | The certificate bears a hash of the name |
| A removed machine is named by another gateway, or introduces itself as another machine | `up` does not dial one that it knows to be removed, the entry must name the machine that was dialled, and the servers check the removal again |
| A gateway names replicas that never answer | Each question ends after a second, and its connections close with the client |

A removed machine can still show a newcomer to one that has missed the removal, as it could by calling. A server that returns from a pause holds that too during its [file check](bug-31-cluster-file-believed-and-unbounded.md#the-file-check).

**What remains** [has no fix](../no-fix.md#finding-the-cluster): every machine that could lead one shard to the other is dead. The simulator has no gateways, so its story shows that case, as the expected failure `two_shards_meet_although_all_machines_that_they_know_of_each_other_are_dead`.
