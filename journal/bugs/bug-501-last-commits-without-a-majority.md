# Bug 501: a restore lacked the last commits of a shard that had lost its majority (partly fixed)

**Found by** an independent tester (a model).

**How it showed.** A shard lost its majority, and later every disk was lost. The restore lacked that shard's last commits, although they were older than 5 s. This is what was left of [bugs 501 and 502](bug-501-502-a-shard-that-lags-in-the-store.md).

**Causes.** There were two, and the second showed only once the first was fixed.

1. A follower that was left alone shipped only what it had applied. A leader answers its clients before its followers hear of the commit.
2. `recover` leaves out debits with no end from the last 2.5 s of a store, since a disaster may cost that much. But if all shards have lost their majorities, the store ends long before the disaster.

**Fix.**

1. The follower also ships the entries that it holds and has not applied, in a folder that ends in `-in-doubt`. No leader builds on those. A restore reads them only if they go on from the end of the log, and no shard has recorded a later term of that shard. The follower could then have been elected, and have committed them all.
2. If the store's log ends with what such a follower has shipped, nothing counts as recent. An ordinary `recover` then exits with 3 for those debits, and the last run applies them.

Six shards on three machines took about 500 fast payments a second, in a development build on two cores. Two machines were killed, and the third 6 s later.

| build | trials | acknowledged payments that were lost in each |
|---|--:|---|
| before | 4 | 5, 5, 4, 3 |
| with the first fix | 12 | 0 to 6. In the eight trials that checked, `recover` had named each as left out |
| with both | 6 | none |

**Cost.** One more object when a shard is without a leader for a second, and one more listing of each shard in a restore. A payment that got no answer may be restored as made. If the shard has gone on without it while none of its leaders could write, it may even have been answered as reverted.

**What is left.**

- **No fix** for a commit that no survivor has received. The slower followers get entries every `lazy_feed_ms`, and one that is down gets none. Only a store that is written before each answer would have it.
- A leader that survives ships its commits as before, and leaves no sign of having stood still. If no follower has anything to add, its last debits with no end are still left out as recent. `recover` names them.

**Tests.** `a_follower_ships_a_commit_that_it_has_not_heard_of`, `entries_in_doubt_count_until_the_shard_has_gone_on_without_them` and `the_last_debit_of_a_cluster_that_has_stood_still_is_not_left_out_as_recent`. `a_commit_that_only_the_dead_have_reaches_the_store` is expected to fail.
