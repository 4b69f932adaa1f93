# Bug 136: after a reboot, a shard waits for one to which all its paths are one-way (partly open)

**This is fixed in part.**

**How it showed.** It was found in a second reading of [bug 102](bug-102-long-election-timeout-eats-the-grace.md). Only seat 2 of one shard could send to another, and only its seats 0 and 1 could receive from there.
Payments were relayed over those paths. After a reboot, the first shard showed `awaits_shards` for as long as the cuts lasted. Before the fix of bug 102 it would have served after the grace.

**Cause.** An answer went back the way that its question came, so some pair of replicas had to reach each other both ways. Relays are found only between leaders.
The search for such a pair is also slow if there are very few. With 64 shards of five, of which only one replica each reaches the others, it takes 15 s.

**What was tried first.** An asker that had tried every path to a shard in vain asked for the answers to be sent from each of its replicas to each of the asker's. That made the story below pass.
But an asker cannot tell a broken path from a late or slow host, so it brought back the connections of [bug 104](bug-104-first-start-on-a-starved-host.md). In a second attempt, a witness did so only if the same asker had first asked it 2 s before.
The table counts the connections and messages of the inquiries with four of 64 shards of five replicas, which start 20 s after the rest. It is from simulated time.

| delay between shards | as it is | first attempt | second attempt |
|---|---|---|---|
| none | 546 and 4,752 | 6,006 and 70,092 | 546 and 4,752 |
| 3 s | 4,948 and 46,170 | 6,037 and 704,047 | 6,037 and 104,250 |

The second attempt needed a timer in the witness, and it doubled the messages of a host that is already starved. Nor did it end the bug.
The shard still waited if the replica that can be asked reached the one that can answer only through a third, and the 15 s were unchanged.

**The fix.** The asker chooses the way back, and tries one way at a time. After as many repeats as it takes to try every pair of replicas, and one more for each shard of the cluster, each repeat carries one more question.
That question names one of the asker's peers to take the answers, and it may name one of the witness's peers to send them. The messages had both fields already, and the witness keeps no state for this.

**Why it cannot cost a right answer.** The fix changes only the route of an answer, and [the argument for the answers](../recovery-argument.md#why-the-other-shards-answers-are-enough) rests on no route.
- What an answer says, when a witness raises its fence, and which answers are enough are all unchanged.
- An answer is fresh because of the name that it bears. The peer that takes it counts it only for its own inquiry of that name, so it could have asked that very question itself.
- In a reconciliation, one replica's books now make the question and another's judge the answer. The name shows that both have applied an entry of the same leader, and the books do not change while that leader waits.
  The leader already relied on that, since it takes a follower's word that a shard has agreed.
- Answers are attributed to the shard of the replica that sends them, as before. A question is still taken only from the asker's shard or from a peer, and no message can go round in a circle.
- No message has a new field for this. A witness without the fix would ignore such a question, or answer it the old way.

To attack this, a build that was not kept sent its questions by these ways from the start, and three times in four by no other. It passed all the stories and 1,000 seeds of the simulator, from 974000000.

A first version did not wait longer in a large cluster. In two real starts of 320 processes on two cores, every shard then had a leader after 31 and 40 s, and in one of them elections outlasted the 60 s that the case of bug 104 allows.
One start without the fix had every leader after 10 s. The host was crowded, so that may have been chance. But 64 shards now send exactly what they did before for the first 50 s of an inquiry. The real starts were not repeated.

**Cost.** A shard that has waited that long sends one more question from each replica at each repeat. The table has the connections and messages between 64 shards of five at a first start, in simulated time.
It also has two attempts to shorten the search, both of which begin once another path than the first has succeeded.

| paths between shards | before | with the fix | ask all replicas of a shard at once | repeat four times as often |
|---|---|---|---|---|
| sound | 2,016 and 24,192 | the same | the same | the same |
| all take 3 s | 4,478 and 145,985 | the same | the same | the same |
| each takes from 0 to 3 s | 2,836 and 49,440 | the same | 4,105 and 55,440 | 9,024 and 105,542 |
| four shards are out of reach for 20 s | 2,576 and 27,552 | the same | the same | the same |
| three replicas of each shard have paths | 4,198 and 31,365, in 4.9 s | the same | 10,467 and 94,233, in 3.3 s | 3,853 and 28,980, in 2.1 s |
| one replica of each has | 14.6 s | the same | 9.2 s | 9.1 s |

Neither attempt was kept. Each would let the expected failure pass, since that is a first start and searches once. But a reboot searches again for its reconciliation, and so would still miss the 10 s.
And each adds many connections on a host that is unevenly slow, which is what bug 104 was.

**What remains.** The wait loses nothing, its status names the other shard, and `tollgate vouch` ends it.
- The search is slow. Besides the 15 s above, two of 64 shards with only one-way paths between them took 74 s, and the time grows with the number of shards that are unheard.
- An answer passes through at most one peer on its way out. So the shard still waits for good if the replica that can be asked reaches the one that can answer only through a third.

A whole fix would need the route discovery that links have, before there are leaders.

**Tests.** `a_shard_serves_after_a_reboot_although_its_paths_to_another_are_all_one_way`, `and_although_the_replica_that_can_be_asked_cannot_answer` and `that_one_is_heard_over_one_way_paths_too` fail without the fix.
The last shows that a lost commit is found out over such paths. `even_if_that_replica_reaches_the_one_that_can_answer_only_through_a_third` and
`every_shard_is_heard_within_10_s_although_only_one_replica_of_each_reaches_the_others` are expected to fail. The simulator's check of liveness still excuses a wait for one-way paths, in `lacks_a_witness`.

**A second reading** looked at the fix together with those of bugs 287 and 290, and found no fault. It was by reading, and by running the stories again.
- A relayed answer counts only at the replica that it names, for an inquiry of the same name, and for the shard of the connection that brought it. Answers could already overtake each other on different paths, and no rule rests on their order.
- The commit that a question now carries for bug 290 comes from the books of the replica that sends it. Those equal the books of the one that judges the answer, for the same reason as the receipts do.
- Only a question that comes from its own asker makes a witness ask back at once, so a peer that is merely named gets no such question. A joiner can neither ask nor pass on.
- A question is passed on at most twice within the witness's shard, and an answer loses its `via` on the way, so neither can circle.
- Each replica sends at most one more question at each repeat, and only after it has gone round the direct paths. The answers use only pairs of replicas between two shards of which one is still unheard.

**Since version 18** the floods of [bug 335](bug-335-helper-cut-from-its-leader.md) find a route through any number of the two shards' replicas, and `even_if_that_replica_reaches_the_one_that_can_answer_only_through_a_third` passes.
The slow search among many shards is still open. Floods begin no sooner than the one-way paths, since they would bring back the connections of bug 104.

**Asking back was built, and not kept.** A replica that got a repeated question straight from a shard that it had not heard asked that very replica at once. The times are simulated, for a first start of 64 shards of which one replica each has paths.

| attempt | the search, against 15 s | connections of 32 shards whose messages take 1 s | other tests of the inquiry |
|---|---|---|---|
| ask back | 10.2 s | 1,126 | two fail, since each answer puts off the repeats |
| and such an answer puts off no repeat | 7.8 s | 1,270 | pass |

The second lets the expected failure pass, but does not end the bug. A reboot searches twice, which was not timed, and no question comes back over a one-way path. It also widens the search on a host that is merely slow, and was not tried on the real start of bug 104.

The floods once [stopped too soon](bug-335-helper-cut-from-its-leader.md), which is fixed.

## The paths are remembered

The times above end when every replica has joined. Each round of the reconciliation then searched again, which doubled the wait. Now a replica remembers through which replica a shard was heard, if that took a search, and asks it at once.
Only the route differs. The cost is at most one more question from each replica to each unheard shard, whenever it asks. These are the simulated seconds until all of 64 shards serve.

| replicas of each shard that have paths | before | with remembered paths | and with asking back |
|---|---|---|---|
| three | 12.7 | 7.3 | 6.0 |
| one | 28.4 | 16.0 | 9.3 |

Asking back was again not kept, since `and_for_one_pause_if_the_loading_takes_long` fails with both. The new test is `and_every_shard_then_serves_within_10_s`.

## Asking back at the next repeat

**Fix.** A replica that gets a repeated question straight from a shard that it has not heard remembers that path, as if it had found it itself. It asks there at its next repeat, and not at once. Only the route differs, and no message has changed.

| with 64 shards, in simulated time | before | after |
|---|---|---|
| all have joined, if one replica of each has paths | 14.5 s | 7.9 s |
| all serve then | 16.0 s | 9.4 s |
| all serve, if three of each have paths | 7.3 s | 6.6 s |
| connections of 32 shards whose messages take 1 s, and 3 s | 1,126 and 2,572 | the same |
| the start of 100 shards, after 2.5 s of loading | 1.6 s | 1.9 s |

**Tests.** `every_shard_is_heard_within_10_s_although_only_one_replica_of_each_reaches_the_others` passes, and `and_every_shard_serves_within_10_s_then_too` is new.

**What remains.** The search is as slow as before if all paths between two shards are one-way, or if only one of two shards has rebooted, so that no question comes from the other.
Earlier floods would end the first, but to the asker that looks like a shard which is late, and they brought back bug 104. `every_shard_is_heard_within_10_s_although_the_paths_between_two_are_all_one_way` is expected to fail.
