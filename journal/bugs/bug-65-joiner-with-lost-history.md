# Bug 65: a replacement that had copied a lost history was elected

**How it showed.** It was found by reading the fix of bug 7, and needs the same wrongly trusted disk and wrong clocks. A joiner copied the history that was then lost, and started in its seat
after the shard had gone on in a lower term. It was admitted and elected, and the shard's new commits were undone.

**Cause.** A joiner has a snapshot and no log, so it has no lineage. With its higher term and index, the snapshot passed for a later state of the shard's own history.

**Fix.** A floor is at or above every commit. So a bad disk that starts with a commit beyond its floor holds something that the shard has lost, and does not rejoin.
Its status is `missing_commit`, and it stops as diverged once the shard's log has passed its snapshot.

**Test.** `nor_can_a_replacement_that_has_only_a_copy_of_the_lost_history` in `crates/consensus`, which failed without the fix.

**Cost.** Such a replica waits until its folder is emptied, or it is given the override.

**Second reading.** No honest disk was found that the rule refuses. But the stale commit stayed with the peers, and refuted their restarts. That is [bug 88](bug-88-lost-commit-refutes-every-restart.md).
