# Bug 388: keys from a wrong clock stopped a shard from forgetting

**Found by** an independent tester of the core (a model).

**How it showed.** A client whose clock was ten years ahead made 1,025 payments before a retention was set. That shard then forgot nothing.

**Cause.** The books kept 1,024 such IDs by name. The next one dated all later history instead.

**Fix.** From version 18 the books keep 16,384 by name, and the rest stay in the history. The books know the range of events that has them, and forget none of it until a leader has searched it. That leader logs what it finds in `Op::Keep`, and each ID becomes a new event, which the index finds. This repeats in every retention until the ID's date. A shard that had passed the old limit has its whole history searched after the upgrade.

The index drops no ID before its date, so a mark for each round would have grown without bound. Rounds take turns with two.

**Cost.** Only such a shard pays. It writes one event for each such ID in every retention, and makes two more lookups for each new key. It searches at most 65,000 events and keeps 8,000 IDs a second, and forgets that much later. Native feeds and backups have those events, while streams, webhooks and exports skip their numbers.

**What failed.** We first refused further such keys. A tester (a model) showed that one in 16 hashes in a UUID's shape looks like one, so valid keys were refused for good on clusters without a retention. Keeping every name would take those clusters' memory without bound. Barring ranges of dates would refuse right keys when those dates came.

An ID whose event is forgotten must be kept by name, or else some right key is refused, so no summary of a fixed size will do.

**Tests.** `more_keys_from_the_future_than_the_books_name_never_pay_again_while_the_shard_forgets` uses real processes, a wiped disk and a restore. `shard/src/retention/search.rs` has two more. No seed of the simulator has so many keys.

So we also ran 1,500 seeds on a build whose books name no ID. Fourteen never ended their last reads, which wait for an empty page of the feed: under a retention of a fraction of a second, kept IDs keep coming. All passed once a page of only those ended that wait too. That was before the search of older history was added.

**A second reading** (by a model) found that the search read only the disk. A quiet shard, whose kept IDs were still in memory, forgot nothing more until its next snapshot. The search now reads memory too. `also_if_no_snapshot_has_taken_those_keys_to_the_disk` shows that.

Paying once now needs the index to give the latest of several events under one key. A batch, a run and a merge each do so.
