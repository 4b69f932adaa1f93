# Bug 335: a follower that is cut from its leader did not help with a reconciliation

**Found by** the simulator. It was an outage, and lost nothing.

**How it showed.** Seed 1050030096 failed the liveness check at `35f56a4a`, in a run of 100,000 seeds. Shard 0 had rebooted and elected seat 0, which had yet to hear from shard 3.
Seat 1 had a path both ways to the connected majority of that shard, but none to its own leader. Seat 4 reached only replica 3.2, which could not hear its peers and so gave a single answer.
Seats 1, 2 and 4 were a majority and reached each other, yet the shard showed `awaits_shards` until the network was healed 10 s later.

**Cause.** A follower asks the other shards only while a peer says that it waits (`is_waiting` in `Progress`). In a reconciliation only the leader says so, and the followers do not pass that on.
Seat 1 got 109 reports of progress from seats 2 and 4, and no question of its own reached shard 3. Nor could it replace the leader, which a majority still followed.

This differs from [bug 136](bug-136-one-way-paths-to-a-witness.md), where the missing relay is within the shard that is asked.

**It is no regression.** The seed passes at `b86fd7a2`, but the story below fails there in the same way.

**Fix.** From version 18, an asker that has tried the direct paths *floods* its question in every third repeat, to one unheard shard at a time. Each replica of the two shards passes it on once, and each answer likewise.
Only the route differs: a witness raises its fence and answers by the same code, and only the asker judges the answer, by the name that it bears. Passing on that the leader waits was weighed too, but a follower without the leader's entries cannot compare the books.

**Cost.** A new message. By arithmetic a flood between shards of five takes up to about 450 messages, and connects every pair of their replicas. None is sent to a shard of which every replica keeps answering. Version 17 waits as before.

**Tests.** `even_if_that_follower_is_cut_from_the_leader`, which was expected to fail, and `a_follower_that_has_never_heard_the_leader_still_carries_its_questions`.

**Floods stopped too soon.** An independent tester of the core (a model) saw a shard wait for good after 9 power cuts of 12. A flood had reached a replica before that had met its peers. Its answer could never count, but it completed the set, so no flood followed.
Now only the answers since the shard's last turn put a flood off. A shard that only floods reach gets one in every second turn. The test is `an_answer_that_cannot_count_does_not_end_the_floods`.
