# Bug 290: money that was passed on can be spent again if the third shard takes it late, or returns late (partly open)

**How it showed.** In two variants of the story of [bug 281](bug-281-money-that-was-passed-on.md), in which Alice pays Bob 80 and he pays them to Carol.

1. Every volume of Alice's shard goes back while it cannot reach Bob's. Carol's answers, and only then does Bob pay her. His volumes go back too, and then answer.
2. Every volume of all three goes back, and Alice redeems the 80. The true volumes of the other two then return. Bob's shard stops with `books_disagree`, but Carol's serves.

In both, Alice and Carol redeem the same money.

**Cause.** A reconciliation compared only the receipts between two shards, and Alice and Carol have exchanged none.

**Fix.** Since bug 281, Carol's books record the commit of Alice's shard that her money rests on. A reconciliation now compares that too, in both directions.
Two shards disagree if one has *gone on without* a commit that the other records: its books skip that term, or show that the term's entries ended sooner. The shard that asks then stops with `books_disagree`.

**Why it is safe.** It only adds a condition. Nor can it stop a shard that has lost nothing. A recorded commit comes from a leader that served, so that leader's term has begun in every later state of the books, and its successor has inherited the entry.
A backup can name a term that began just after its cut, so the gap that a restore leaves among the terms does not count.
Only what a log holds or is about to hold is compared. A first version also used what a replica remembered of frames, and stopped a shard over a frame that nobody had taken.

**What is still open.** The books know where their last seven leaders' entries ended, and which of their last 4,096 terms they have had. So the second story still creates money if Alice's shard lost only the end of a term and has held eight elections since.
By reading, so it does if her shard has given the lost term again, which takes wrong clocks or quick reboots as in [bug 264](bug-264-log-that-went-on-passes-for-an-old-one.md).
So does the first, if Bob's receipt is held up on its way until Carol's shard has answered Alice's twice, and still arrives before it has answered Bob's.
All of these need every volume of at least two shards to go back.

**What else was considered, and not built.** A shard could wait whenever the other can no longer tell. But a quiet channel's record is often that old, so sound clusters would not return from a power cut.
Keeping more leaders only moves the limit. Or a rebooted shard could wait until all others have been reconciled with each other. That would close every case, but one broken path or one shard that has gone back would then hold up all the rest,
against P10 and [bug 240](bug-240-rolled-back-shard-holds-up-its-witness.md). Bug 182 began with a milder form of that wait, and the simulator missed its deadlines.

**Tests.** `nor_if_it_is_passed_on_after_the_third_shard_has_answered` and `nor_if_the_third_shard_goes_back_too_and_then_returns` were expected to fail, and now pass.
`books_have_gone_on_without_a_commit_only_if_their_own_leaders_show_it` in `ledger` has the rule and its limits. `nor_however_many_elections_the_first_shard_has_held_since` is expected to fail.
Random stories passed money through up to three shards, and then exchanged their disks among reboots and cuts. Before bugs 281 and 290 were fixed, 30 of 366 spent it twice, and afterwards none of 984 did.
They held too few elections to reach what is still open.

**Cost.** One position in each question and each answer, within protocol 16. After a shard has lost a commit that another has recorded, as by the override, a reboot of either ends in `books_disagree`, even if their channel is sound.
`vouch` ends that, and it does not recur once the other has recorded a later commit.
