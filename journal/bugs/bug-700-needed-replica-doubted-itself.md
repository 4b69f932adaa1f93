# Bug 700: a sound replica doubted itself while its shard needed it

**Found by** an independent tester of the fixes to vacancies (a model). The fix of [bug 473](bug-473-two-vacancies.md) caused it, and no release has it.

**How it showed.** With `lost_after_ms`, three replicas had promised in vain to vacate a fourth, which stayed cut off from them. Two machines died, and the cut ended. The fourth then heard of the promise and gave up its floor. Four shards of five had no leader with three machines up, against P10. Nothing was lost.

**Cause.** It gave up its floor once all five had committed again. That may have been long ago, and only a leader with a majority of the others can give it a new floor.

**Fix.** It first asks every peer for a report, and counts the answers of one election timeout. It gives up its floor only if three peers have rejoined and hold a commit of the present term, and one of them serves as leader and has just heard the other two. Otherwise it stays as it is, and asks again at a later reminder.

A replica that leads cannot tell whether its followers reach each other. So it tries once to hand over, and then goes on as a follower.

**Why it is safe.** The step is the same, and only has more conditions. It was safe at any moment, since it is a restart on a copy of the same disk. A promise that lasts longer only withholds an automatic vacancy. A handover is safe at any moment too. No message is new, so peers of version 19 answer as well.

| option | why not |
|---|---|
| Undo the fix of bug 473 | That bug could lose a commit |
| Count the peers that were heard lately | Followers do not hear each other. And a peer that is heard may be waiting for a floor, or be cut off from the leader |
| Demand all four peers | A promise would then outlast every death of a peer, which is when `lost_after_ms` is needed |

**What remains.** The replica is a doubted disk from the reports until its new floor, for a few round trips and syncs. If a second machine dies just then, the shard waits for one of the two to return. And if its one handover fails, the promise lasts for as long as it leads.

**Cost.** One more round trip before the promise ends. While the shard needs the replica, it asks for four reports in each election timeout.

**Tests.** `a_seat_keeps_its_floor_while_the_shard_needs_it_and_ends_the_promise_later` and the two after it, in `crates/consensus/tests/shard/vacancies.rs`. On real processes, the tester's case now serves in all five shards.
