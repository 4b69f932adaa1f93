# Bug 540: three answers went by the shards from before a doubling

**Found by** an independent tester (a model). The third was a lead of an independent tester of the clients (a model).

**How it showed.**

1. With an old cluster file, `token log` said "every shard" of a revocation that had reached half of them.
2. An asset that had been wholly redeemed counted against `assets_max` for good.
3. An application had to compute a payer's shard to compare a `tentative` answer with `term` events. With its old number of shards it would call live payments reverted.

**Causes and fixes.**

1. The command counted the shards before its first request had taught it of the doubling. It now counts them afterwards.
2. A doubling gives each half an even share of each asset's supply, so the half without the issuing wallet never saw its share redeemed. From version 20 each half records the share that it inherits, and an asset counts only while its supply there is above that.
3. A `tentative` answer now names its `shard`.

A run of twelve commands with an old cluster file found one more: `recover` said "try again" for ever. It now asks for today's shards first, which `test_a_recovery_takes_a_cluster_file_from_before_a_doubling` checks.

**What was rejected.** The supply could be shared out by each half's balances. But money is often redeemed by another wallet than the one that holds it during the doubling, and the pause would have to read every wallet. Worse, one half can reach version 20 in the pause while the other does not, and two rules for sharing would no longer add up.

**Tests.** `test_the_log_counts_the_shards_of_today_with_a_file_from_before_a_doubling`, `test_an_asset_that_is_redeemed_after_a_doubling_counts_on_neither_half`, `from_version_20_a_half_is_not_issuing_what_it_has_only_inherited`, `an_upgrade_to_version_20_frees_the_places_that_an_earlier_doubling_has_taken` and `test_a_tentative_answer_names_the_shard_that_its_term_belongs_to`.

**Cost.** The books have a new section. A doubling frees the places of live assets too, so each half can issue `assets_max` more. A doubling before version 20 has left no record, so the upgrade counts all of a half's supply as inherited, which frees those places once more. A `tentative` answer is about 11 bytes longer.
