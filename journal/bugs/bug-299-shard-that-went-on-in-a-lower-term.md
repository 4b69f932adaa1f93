# Bug 299: money that was passed on was spent again if the first shard went on in a lower term

**How it showed.** In the second reading of [bug 290](bug-290-money-that-was-passed-on-late.md), and then in a story. Alice pays Bob 80 in term 6, and he pays them to Carol. Every volume of all three shards goes back.
The clocks are wrong, so Alice's shard goes on in term 2, and she redeems the 80. Carol's true volumes then return. Her shard was reconciled, and she redeemed them too.

**Cause.** Books see that they lack a term only once a later one has begun. A term beyond their last was taken for one that they had yet to apply, as on a follower.

**Fix.** A shard counts as reconciled with another only if that one's log reaches the commit which it records. That is the leader's log, or without a leader any log that has been compared.
Logs that have [only gone back](bug-240-rolled-back-shard-holds-up-its-witness.md) are spared as before.

**Why it is safe.** It only adds a condition, and a shard that has lost nothing meets it. The commit was recorded before the question was asked, so a leader that a majority still follows has it.
Without a leader all the replicas answer, and most are sound, so one of those has it. That one's log had to be compared already, or be held in full by one that was. A restored log starts above every term in its backup.

**Tests.** `nor_if_the_first_shard_has_gone_on_in_a_lower_term` and `nor_if_it_has_done_so_and_now_has_no_leader` fail without the fix.

**Cost.** No format changes. If the override has left a shard in a term below a commit that it has lost, a shard that records that commit and reboots needs `vouch`. It already did if the term was higher.

**Second reading.** It found no wait in a cluster that had lost nothing, in [the runs that bug 290 lists](bug-290-money-that-was-passed-on-late.md#second-reading-of-the-second-fix), which include stopped clocks and restores from formats 6 and 7.
But logs that have only gone back are not spared if their commit is known only through a third shard, which is [bug 303](bug-303-lineage-through-a-third-shard.md).
