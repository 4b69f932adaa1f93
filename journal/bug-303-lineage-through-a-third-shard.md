# Bug 303: a shard that went back past one election held up a rebooted shard that knew its leader only through a third

**How it showed.** In the second reading of [bug 299](bug-299-shard-that-went-on-in-a-lower-term.md), and then in a story. Alice's shard holds an election, pays Bob, and holds another. Bob pays Carol.
Every volume of Alice's shard goes back past the first election, and Carol's shard reboots. It waited until her true volumes returned. No path was broken, nothing was lost, and no answer was wrong.
[Bug 281](bug-281-money-that-was-passed-on.md) had listed that wait as a cost.

**Cause.** Logs that have [only gone back](bug-240-rolled-back-shard-holds-up-its-witness.md) are known by the lineage of the recorded commit. A third shard passed on only the latest leader of that lineage.

**Fix.** It passes on the whole lineage, once on each link and again when that changes. The rule that let a shard's own link complete a lineage of one is gone.

**Why it is safe.** The lineage is copied from books in which it is committed, and is the very one that its leader told of. So the receiver concludes what it would if that leader had told it directly.
Its first leader is still compared for [bug 290](bug-290-money-that-was-passed-on-late.md), and is logged ahead of the credits: a link takes its frames in order, and each new link begins with all the lineages.

**Test.** `a_shard_that_has_gone_back_does_not_hold_up_one_that_its_money_was_passed_on_to` fails without the fix. The limit of eight elections stays, as [bug 278](bug-278-rollback-past-the-lineage.md).

**Cost.** Within protocol 16. A link's first receipts bring up to eight leaders of each third shard, in about 120 bytes, and so do the first after each election there. Other frames no longer name any leader.
