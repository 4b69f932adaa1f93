# Bug 133: one restored cluster believed the first snapshot of another

**How it showed.** With real processes. Two clusters were restored from two backups. One ran for a while, and then its `snapshot` and `archive` were replaced by those of the other.
It was trusted, replayed its own log over the other's books, and served the result.

**Cause.** [Bug 109](bug-109-foreign-snapshot.md) knows a snapshot by its position. But every cluster of one epoch was restored at the same term, at index 1 and with the nonce 0, and no log has an entry at that index.

**The first fix** made that nonce a hash of the new cluster's ID. A start compared the two directly, since the lineage forgets its first leader as soon as all seats have passed it.

**A second reading** found that this covered only a snapshot at that very position, and only if this release had restored it. Any later snapshot of another cluster still passed in a folder that had not yet run.

**Fix.** That of [bug 162](bug-162-snapshot-of-another-cluster.md): every snapshot names its cluster. The nonce is 0 again.

**Test.** `disks::nor_do_those_of_another_cluster_that_was_restored_too`, which fails without the fix.

**Cost.** See bug 162.
