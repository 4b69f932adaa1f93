# Bug 305: two histories of one shard can pay the same money to two others, and both serve it (open)

**How it showed.** In the second reading of [bug 303](bug-303-lineage-through-a-third-shard.md), and then in a story. Alice pays Bob 80. Every volume of both shards goes back, and no other shard remembers better, so [that payment is lost](no-fix.md#disks).
On her old disks Alice pays the 80 to Carol. Then every volume of the first two is exchanged again: Bob's for the true ones, and Alice's for the true ones or for those from before both payments.
Alice's shard elects nobody, since Carol's records a commit that it lacks. But Bob's is reconciled, and he and Carol both redeem the 80.

**Cause.** A reconciliation compares two shards at a time. Bob's books fit Carol's, since they have exchanged nothing, and Alice's logs fit his or have only gone back.
Her shard promises to reconcile before it serves, and never serves. But Carol's serves already, and nobody compares what she and Bob record of Alice.
Unlike the loss that has no fix, this leaves evidence on a disk that is present.

**What was tried.** Only a leader's answer counted, if the asker recorded any commit of that shard. The stories of this bug then no longer reached Bob's redemption, and 31 others failed as well.
A shard that has gone back then holds up all that have dealt with it, which is [bug 240](bug-240-rolled-back-shard-holds-up-its-witness.md).
So does one broken path after an honest power cut, as in `shards_that_reboot_together_compare_what_their_logs_would_commit`. It was not kept.

**What was not built.** Each answer could carry the lineages of all third shards, and the asker could wait if two records of a shard without a leader lie on no one lineage.
That is about 120 KiB in each answer at 1,024 shards, for every pair of shards. And two honest records that are over eight elections apart could not be told from two histories, so a quiet channel would bring a new wait.

**Tests.** `two_shards_do_not_both_serve_money_from_two_histories_of_a_third` and `nor_if_the_third_has_gone_back_past_both` are expected to fail.
