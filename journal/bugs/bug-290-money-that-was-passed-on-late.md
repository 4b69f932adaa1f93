# Bug 290: money that was passed on was spent again if the third shard took it late, or returned late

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

**Second fix.** The first knew only where the last seven leaders' entries ended, and missed a term that was given twice, as with the wrong clocks of [bug 264](bug-264-log-that-went-on-passes-for-an-old-one.md).
The books now keep the ends of all the 4,096 terms that they list. And each recorded commit travels with its leader's nonce, which is logged ahead of the credits as a lineage of one. Two shards disagree if one gave that term to another leader.
That cannot stop a shard that has lost nothing either. The nonce was read from the entry that began the term, and that entry is in every later state of the books. The second reading also found [bug 299](bug-299-shard-that-went-on-in-a-lower-term.md).

## Three more cases

Money could still be created in three cases. Each needs every volume of at least two shards to go back.

1. Carol's true volumes return after Alice's shard has held more than 4,096 elections: `nor_however_many_elections_the_first_shard_has_held_since`.
2. Bob's receipt is held up until Carol's shard has answered Alice's twice, and arrives before it has answered Bob's: `nor_if_the_receipt_that_passes_it_on_is_held_up`.
3. The money keeps ahead of the questions. Bob pays Dave, whose shard has answered the first, and goes back. Dave pays Carol, whose shard has answered the second, and goes back too: `nor_if_it_keeps_ahead_of_both_questions`.

The last two have one cause. Alice's shard hears the others at different moments, so their answers are no consistent snapshot.

**What was tried first.** A shard may wait on evidence that another has gone back, but power cuts, broken paths and quiet channels alone must not hold it up. Four rules were built, and run against the stories.

| rule | closes | how it failed |
|---|---|---|
| A record that is older than every listed term counts as lost | 1 | A sound cluster with a quiet channel did not return from a power cut. That story is `a_quiet_channel_holds_up_no_return_from_a_power_cut` |
| A leader that answers raises the fences of all its links | 2 | Each question opens every link of the cluster again. Five stories of roll calls failed, in which no disk goes back, and case 3 stayed |
| A shard's answer does not count while it knows that it lacks a commit, unless the asker records one too | nothing | It stops case 3 only if a shard that went back can reach a witness, so the story now cuts those paths. And one such shard would hold up rebooted ones that it has never paid |
| Only a leader's answer counts, so a shard that went back cannot answer before it has asked | 2 and 3 | One broken path after a power cut holds up every shard, as in `shards_that_reboot_together_compare_what_their_logs_would_commit`. So does one shard that has gone back, which is [bug 240](bug-240-rolled-back-shard-holds-up-its-witness.md) |

In cases 2 and 3, Alice's shard hears just what it would after an honest power cut with a broken path. So it has no evidence to wait on, and only a further round of questions could bring any.
In case 1, books of a bounded size cannot tell an old commit from a lost one.

**Third fix, for cases 2 and 3.** A reconciliation is now a double collect. It asks all the shards in rounds, until each has answered two in a row through the same leader or the same processes.
Each round names the shards that answered the last one without a leader, and a leader raises its fence against each of those, once for each set of their processes.
[The argument](../recovery-argument.md#why-it-asks-twice) has the argument. The last round must meet every condition that the only one had to, and a fence only makes a link open again.
A first version demanded the same processes even under one leader. A follower that kept crashing then held it up for good, with seeds 970700373, 970700812 and 970701908, and in `and_while_a_follower_keeps_restarting`.

**Fourth fix, for case 1.** A record that is older than all the 4,096 listed terms counts as lost, unless it is from before a restore. Each link opens with the term that its sender began 64 leaders ago, and the receiver renews an older record.
Renewal hides no lost commit, since only a leader that serves takes frames, and a shard that records a lost commit does not serve unless it is vouched for.
A first version renewed after eight terms. Bystanders then became witnesses in three stories that need none, so those no longer reached their cases.

An attack on the third fix found [bug 307](bug-307-asker-in-a-lower-term.md).

**Their tests.** The three stories above now pass. In that of case 2 the fence keeps the receipt out, so Alice has the money and Carol does not. In `nor_if_it_arrives_between_two_rounds` it is the other way round.
`no_credit_comes_back_on_the_promise_of_a_leader_that_has_asked_already` has a new end, since that leader's second round now finds Bob's true disks, and the commit is no longer lost.
The test of bug 302 in `ledger` demanded that a forgotten term pass, and now demands that it does not.

**Their cost.** No format on disk changes, and the messages change within protocol 16.

- A reconciliation takes two rounds or more, so every other shard must stay in reach for both, and a one-way path must be found twice. A shard that has both a restart and a new leader in every round holds it up.
- A question grows by about 11 bytes for each shard that had no leader.
- A shard that has missed some 4,000 elections of another needs `vouch` after a reboot of either, as in `a_shard_that_has_missed_all_those_elections_waits_until_it_is_vouched_for`.
- Each shard logs two more ops for every 64 elections of another.

## Tests and cost

**Tests.** `nor_if_it_is_passed_on_after_the_third_shard_has_answered` and `nor_if_the_third_shard_goes_back_too_and_then_returns` were expected to fail, and now pass.
`books_have_gone_on_without_a_commit_only_if_their_own_leaders_show_it` in `ledger` has the rule and its limits.
`nor_if_the_first_shard_has_held_four_thousand_elections_since` and `nor_if_it_has_given_the_lost_term_again` fail without the second fix.
Random stories passed money through up to three shards, and then exchanged their disks among reboots and cuts. Before bugs 281 and 290 were fixed, 30 of 366 spent it twice, and afterwards none of 984 did.
They reached none of the cases that were found later.

**Cost.** One position and one leader in each question and each answer, and a leader with each position that receipts name, within protocol 16. The books grow by up to 64 KiB, within folder format 13 and backup format 8.
After a shard has lost a commit that another has recorded, as by the override, a reboot of either ends in `books_disagree`, even if their channel is sound.
`vouch` ends that, and it does not recur once the other has recorded a later commit, or a later term if the lost one was given again.

## Second reading of the first fix, and of bug 281

It found bug 299 and the third open case, and no false alarm.

- **Restores.** Real processes were restored from backups of formats 6, 7 and 8, and from a backup of a restored cluster. They returned from three power cuts each, with payments passed on and an election in between.
  No real backup named a term that began after its cut, so a build added such a record while it restored. That did no harm.
- **The override** on every replica, with nothing lost, was followed by two power cuts, and both ended by themselves.
- **Elections.** `a_quiet_channel_holds_up_no_return_from_a_power_cut` has 4,200. A term that never committed is never recorded, since only a leader that serves sends frames.
- **Moves and retention** touch neither the list of terms nor the records. That was read, and 3,000 seeds from 970500000 passed.
- **Bounds.** Only receipts bring positions along, and a position causes no receipt. After payments round a ring, the logs of an idle cluster did not grow in 20 s.
  With 1,024 shards the positions add under 32 KiB to a frame, whose limit is 64 MiB. But each frame can then cost its receiver an op or two for every shard, which was not measured.
- **The changed probe** has only lost its mark as an expected failure, and so is stricter. It fails on a build of protocol 15, and holds now.

## Second reading of the second fix

It found [bug 302](bug-302-lost-term-before-the-first.md), in which a lost commit still passed, and [bug 303](bug-303-lineage-through-a-third-shard.md), a wait. It found no wait in a cluster that had lost nothing. The runs below had both fixes, though that of bug 303 has since been undone.

- **Power cuts.** 600 random stories passed money round, and then cut the power of some or all shards, up to three times. They had three or five seats, replicas that lagged, were empty, log-only or moved, and clocks that were stopped or turned. Every shard served again by itself.
- **Restores.** Real processes were restored from backups of formats 6, 7 and 8, the first two taken by earlier builds, and then from a backup of each restored cluster. Each returned from three power cuts, the first before any payment.
  By reading, a backup that was taken after a shard had lost a recorded commit keeps that record. So the cost above outlasts its restore.
- **Money.** In 500 random stories Alice spent the money again before Carol's true volumes returned, among elections, wrong clocks, reboots, cuts and exchanged disks. Carol's shard waited in 499.
  In the other, two of Alice's true volumes returned as well. Her first history then went on with a balance of 20, and the third replica stopped as diverged. So her second redemption was lost, as is any commit that a majority forgets and no other shard has recorded.
- **The changed expected failure** went from 12 elections to 4,200, because the fix moved the limit from 7 to 4,096. Its steps and the answer that it expects are the same, and it fails only at Carol's redemption.
  The same story must pass with 3,999 elections, and now also with the original 12. So nothing is demanded less strictly.
- **Time.** The three stories with thousands of elections take 3 to 4 s each, and all 333 stories 10 to 13 s on four cores. So `cargo quick-test` need not skip them.

## Second reading of the third and fourth fixes

It looked above all for harm to a cluster that has lost nothing, and found none beyond the costs above. It covered [bug 307](bug-307-asker-in-a-lower-term.md) too.

- **The rounds ended** in stories with a crashing leader, a shard that kept rebooting, flapping seats, 10% of frames lost, syncs of 400 ms and one-way paths.
- **The fences** reverted nothing in streams of instant payments between other shards, also while the asker could not hear one of them.
  By reading, a link remembers only the last processes that it was told of. Two askers that name different ones, and that both keep asking, make it open again at each question.
- **Old records.** Ten power cuts among 140 elections all ended by themselves. A shard held no election of its own in two minutes without another, whether it served or waited, so an outage alone does not use up the 4,096 terms.
  Restores were only read, but for the tests of backups. Every record in a backup is of an earlier epoch, and so is spared once the restored shard has had a leader.
- **Real processes** passed the quick probes and the `witnesses` faults in both layouts, and the 61 cluster tests of disks, marks, backups, rollbacks and halted channels. So did 400 seeds from 976900000.
- **The changed tests** are as strict as before. The story of case 2 still lets only one of the two redeem, and now also after Bob's true disks return.
  `no_credit_comes_back_on_the_promise_of_a_leader_that_has_asked_already` still fails at Bob's redemption without the first rule of bug 287. The test of bug 302 keeps all its sound records but the forgotten one, and adds the oldest that is listed.
  Without renewal, `a_quiet_channel_holds_up_no_return_from_a_power_cut` fails.
