# Bug 305: two histories of one shard can pay the same money to two others, and both serve it

**How it showed.** In the second reading of [bug 303](bug-303-lineage-through-a-third-shard.md), and then in a story. Alice pays Bob 80. Every volume of both shards goes back, and no other shard remembers better, so [that payment is lost](../no-fix.md#disks).
On her old disks Alice pays the 80 to Carol. Then every volume of the first two is exchanged again: Bob's for the true ones, and Alice's for the true ones or for those from before both payments.
Alice's shard elects nobody, since Carol's records a commit that it lacks. But Bob's is reconciled, and he and Carol both redeem the 80.

**Cause.** A reconciliation compares two shards at a time. Bob's books fit Carol's, since they have exchanged nothing, and Alice's logs fit his or have only gone back.
Her shard promises to reconcile before it serves, and never serves. But Carol's serves already, and nobody compares what she and Bob record of Alice.
Unlike the loss that has no fix, this leaves evidence on a disk that is present.

**What was tried first.** Only a leader's answer counted, if the asker recorded any commit of that shard. The stories of this bug then no longer reached Bob's redemption, and 31 others failed as well.
A shard that has gone back then holds up all that have dealt with it, which is [bug 240](bug-240-rolled-back-shard-holds-up-its-witness.md).
So does one broken path after an honest power cut, as in `shards_that_reboot_together_compare_what_their_logs_would_commit`. It was not kept.

**Fix.** A leader's answer names what it records of every third shard. Lineages cannot settle every pair, since two honest records may be over eight elections apart.
So a pair that is not known to share a history is put to the third shard itself in one more round, and one of its logs must hold both, unless it serves.
[The argument](../recovery-argument.md#records-of-a-third-shard) has the rule.

**Why it is safe.** It only adds a round and a condition, so every answer that counts now would have counted before. Each record is a commit from before the question, so a shard that has lost nothing has them all in its longest log.
A first version took the records only from leaders that serve. Two payees that reconciled at once then both served, as in `nor_if_both_payees_reconcile_at_once`.

**Tests.** `two_shards_do_not_both_serve_money_from_two_histories_of_a_third` and `nor_if_the_third_has_gone_back_past_both` were expected to fail, and now pass.
`nor_if_the_second_history_has_had_many_leaders` and `nor_if_the_third_has_a_leader_that_fits_the_one_which_returns` fail without the fix too.
`records_that_are_far_apart_hold_up_no_return_from_a_power_cut` shows that doubt alone causes no wait.

**Cost.** No format on disk changes, and the messages change within protocol 16.

- A reconciliation often takes a third round.
- A leader's answer grows by about 25 bytes for each third shard that it records, and by up to 120 more if that had no leader. That is arithmetic, and was not measured at 1,024 shards.
- A shard that has gone back holds up a rebooted one whose record of it no lineage joins to another shard's. Such records may be from two histories.
- A shard that needs `vouch` after a reboot, because another records a commit that it has lost or a term that it has forgotten, can hold up a rebooted third until then.
  The second takes some 4,000 missed elections, but no loss: `a_forgotten_record_holds_up_a_third_shard_only_while_it_holds_up_its_own`. To let such a record pass would let the money be spent twice.

**A second reading** looked for harm to honest clusters, and found none beyond those costs.

- **On real processes**, `outside/power-cuts`, the faults `witnesses` and the probes `histories` and `strays` passed in both layouts. So did a restore of five shards that was followed by payments and three reboots of everything, each of which took under a second.
  After one power cut under 3,000 transfers a second, 64 shards on ten shared servers all served within 4.4 s on a busy machine. That was not timed without the fix. None of these runs makes the bug's own case.
- **Rounds.** Doubts are adopted once in a reconciliation and then kept, so they begin one round at most. That round is repeated only for the same restarts as any other.
- **Bad answers.** A record of an unknown shard, or of the asker's own, is ignored, and nothing is indexed by what an answer says. The sender of a frame that is too large does not panic.
- **Size, by arithmetic alone.** At 1,024 shards an answer has at most about 150 KiB. The doubts that a replica tells its peers have about 40 MiB if every shard records another term of every other, and a frame may have 64 MiB.
  But the bytes of a whole cluster's reconciliation now grow with the cube of its shards: some 25 GiB in each round at 1,024 if all record each other, against 6 MiB at 64. Answers that overflow a queue are lost and asked for again, so a cluster of that size may return more slowly.
- **Tests.** The two expected failures lost only their marks. They and the three new stories of two histories each fail without the fix, at the second redemption. The story of a forgotten record passed without it, and now also demands the third shard's wait.
