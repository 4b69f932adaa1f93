# Bug 161: a restored shard could begin before all its replicas had started

**How it showed.** By reading two fixes together, and then in a test. A replica of a restored shard was cut off during its first start, and the other two elected a leader.
When one of those failed, the remaining majority committed nothing, although no disk had been lost. That is [bug 94](bug-94-never-took-part.md) again.

**Cause.** The fix of bug 94 holds a shard's first election, and knows that no term has begun by the nonce 0 at the end of the log.
The first fix of [bug 133](bug-133-restored-clusters-began-alike.md) gave a restored shard's first position another nonce. The simulator went on restoring with the nonce 0, so it could not see this.

**Fix.** That of [bug 162](bug-162-snapshot-of-another-cluster.md), which made the nonce 0 again.

**Tests.** `a_restored_log_begins_with_the_nonce_zero` in `crates/backup` opens a restored folder, and fails with the first fix of bug 133.
`so_does_a_majority_of_a_restored_shard` in `crates/consensus` cuts a replica off at each of 60 moments. It fails if it is given any other nonce.

**Cost.** A restored shard waits for every replica's first start, as a new one does ([bug 131](bug-131-first-start-waits-for-all.md)).

**A second reading** found that only a leader's entry, a later term or `trust-disk` ends the wait. It saw the second test fail when the wait was taken out.
