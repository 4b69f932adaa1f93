# Bug 625: a webhook took a cluster that was given up for an ancestor

**Found by** a developer (a model), who read the code for the rest of [bug 547](bug-547-webhook-after-a-restore.md). No release has it.

**How it showed.** A backup was restored twice, and a webhook ran only on the cluster that was then given up. The other cluster was lost and restored in turn. The webhook never delivered that one's payments, as far as its cursor had got in the first.

**Cause.** It knew an ancestor by the epoch of its terms, and two clusters from one backup have the same epoch.

**Fix.** A restored cluster's books name each ancestor by a hash of its ID.

**What is left.** A backup from before version 20 has no room for that, so the epoch still decides. Both clusters must then have been restored without `recover`, which finalizes the upgrade.

**Test.** `test_a_cluster_that_was_given_up_is_not_taken_for_an_ancestor`.
