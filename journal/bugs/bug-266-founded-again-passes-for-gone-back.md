# Bug 266: a shard that was founded again passes for one that has only gone back

**How it showed.** In the second reading of [bug 247](bug-247-founders-were-not-reconciled.md). Alice pays Bob 80. The whole cluster is founded again under its old file, and her shard serves.
It reboots and has no leader when all of Bob's disks of the last founding return. His shard serves, and he redeems 80 that no shard has issued. Restoring one backup twice under one file should do the same, which was not run.

**Cause.** That of [bug 264](bug-264-log-that-went-on-passes-for-an-old-one.md), but with right clocks and at any pace. The fix of [bug 240](bug-240-rolled-back-shard-holds-up-its-witness.md) trusts that a log which has served again has jumped to a later term. A first election never jumps.

**Fix.** That of bug 264. The leaders of the new founding are not in the lineage that Bob's books keep, so his shard waits. It has no further cost.

**Test.** `a_shard_that_has_served_since_it_was_founded_again_is_not_taken_for_one_that_has_gone_back` was expected to fail, and now passes.
