# Bug 162: another cluster's snapshot was believed if the log had nothing against it

**How it showed.** By reading, and then in a test. The `snapshot` and `archive` of another cluster were put into a folder that had been founded or restored, and had not yet run. The replica began with the other cluster's books.
The same happened to a used folder if the two snapshots were at the same index, and the lineage did not exclude the other's leader.

**Cause.** A snapshot did not say whose it was. [Bug 109](bug-109-foreign-snapshot.md) infers that from the log, and [bug 133](bug-133-restored-clusters-began-alike.md) covered only the position at which a restored cluster begins.

**Fix.** Every snapshot begins with a hash of its cluster's ID. Another cluster's is damage, and takes the archive with it. This replaces the nonce of bug 133, so a restored cluster begins with the nonce 0 again.
The check of bug 109 stays, for another history of the same cluster.

**Test.** `a_snapshot_and_archive_of_another_cluster_are_damage_whatever_the_log_knows` in `storage`, which fails without the fix.

**Cost.** At most ten bytes in each snapshot, as part of [format 11](bug-155-tables-of-the-last-release.md).

**A second reading** found no sound snapshot that this refuses: a cluster's ID never changes, and a copy from a peer is saved under the replica's own header.
The test of bug 109 with real processes now meets this check first, so the check against the log is shown only by `a_snapshot_and_archive_of_another_leader_are_damage_beside_an_intact_log`.
