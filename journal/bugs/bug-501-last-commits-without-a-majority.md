# Bug 501: a restore lacked the last commits of a shard that had lost its majority

**Found by** an independent tester (a model).

**How it showed.** A shard lost its majority, and later every disk was lost. The restore lacked that shard's last commits, although they were older than 5 s. This is what was left of [bugs 501 and 502](bug-501-502-a-shard-that-lags-in-the-store.md).

**Causes.** There were two, and the second showed only once the first was fixed.

1. A follower that was left alone shipped only what it had applied. A leader answers its clients before its followers hear of the commit.
2. `recover` leaves out debits with no end from the last 2.5 s of a store, since a disaster may cost that much. But if all shards have lost their majorities, the store ends long before the disaster.

**What was tried,** and taken out again.

1. The follower also ships the entries that it holds and has not applied, in a folder that ends in `-in-doubt`. No leader builds on those. A restore reads them only if they go on from the end of the log, and no shard has recorded a later term of that shard. The follower could then have been elected, and have committed them all.
2. If the store's log ends with what such a follower has shipped, nothing counts as recent. An ordinary `recover` then exits with 3 for those debits, and the last run applies them.

Six shards on three machines took about 500 fast payments a second, in a development build on two cores. Two machines were killed, and the third 6 s later.

| build | trials | acknowledged payments that were lost in each |
|---|--:|---|
| before | 4 | 5, 5, 4, 3 |
| with the first fix | 12 | 0 to 6. In the eight trials that checked, `recover` had named each as left out |
| with both | 6 | none |

**Why it was taken out.** The first part restored entries that had never committed, and `recover` then refused the true export ([bug 626](bug-626-an-entry-in-doubt-was-restored.md)). That is worse than this bug. It is kept as [a patch](../patches/entries-in-doubt.patch). The second part put wallets into debt ([bug 627](bug-627-628-what-is-recent.md)), and now decides only the exit code. The last run applies a recent debit without it.

**The second attempt.** The follower ships those entries to `held/`, which no restore and no leader reads. `recover` lists their requests as `unsure`, unless the log has gone past them or the restored cluster has decided their IDs. It applies none, so bug 626 cannot come back. The operator sends those again whose clients were told of success.

The trial above was repeated four times, with eight callers. The restores lacked 1, 1, 3 and 2 acknowledged payments. `recover` listed all seven as `unsure`, among eleven, and each was paid when it was sent again.

**No fix** for the rest:

- One follower's copy does not prove a commit. Its leader may have had a majority and answered, or have died without one, after which the others may go on without that entry. The follower has received the same messages in both cases, and the store may be down while the others go on.
- A commit that no survivor has received is not even named. The slower followers get entries every `lazy_feed_ms`, and one that is down gets none. Only a store that is written before each answer would have it.

**Cost.** One object for each follower that has unapplied entries a second after it has lost its leader.

**Tests.** `a_recovery_names_a_payment_that_a_follower_held_as_it_lost_its_majority` and `the_last_debit_of_a_cluster_that_has_stood_still_is_not_left_out_as_recent`. `a_commit_that_only_the_dead_have_reaches_the_store` is expected to fail.
