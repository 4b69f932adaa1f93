# Bug 133: one restored cluster believed the first snapshot of another

**How it showed.** With real processes. Two clusters were restored from two backups. One ran for a while, and then its `snapshot` and `archive` were replaced by those of the other.
It was trusted, replayed its own log over the other's books, and served the result.

**Cause.** [Bug 109](bug-109-foreign-snapshot.md) knows a snapshot by its position. But every cluster of one epoch was restored at the same term, at index 1 and with the nonce 0, and no log has an entry at that index.

**Fix.** That nonce is now a hash of the new cluster's ID. A start compares the two directly, since the lineage forgets its first leader as soon as all seats have passed it. A snapshot with another cluster's nonce is damage.

**Test.** `disks::nor_do_those_of_another_cluster_that_was_restored_too`, which fails without the fix.

**Cost.** No format changes. All machines of one cluster must be restored by the same release, or their replicas take each other for two histories.
The first snapshot of a cluster that an earlier release has restored has the nonce 0, and is believed as before.
