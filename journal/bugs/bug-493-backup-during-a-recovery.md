# Bug 493: a backup from the middle of a recovery does not take the remaining events

**Found by** an independent tester of recovery (a model).

**How it shows.** Restore a backup, recover some events, and take a second backup. Restore that one, and recover the remaining events. A completed payment is refused by name, and a freeze is left out in silence. Restoring the first backup works.

**Cause.** `recover/plan.rs` takes an event for later than the backup if its number is above the backup's last. Recovered events get new numbers, so the second backup's last number says nothing about the lost cluster's events.

**Fix.** A restored backup that was recovering keeps the number at which that recovery began. That alone would break the other use of such a backup, which is to take the events of the cluster that made it: its own recovered freezes would count as new, and undo later ones. So `recover/origin.rs` compares the files' events with the restored shard's, by bisection, and takes as old exactly those that both have.
If they differ before the recovery's beginning, the files are refused. That replaces the sample by which another cluster's events were recognised, and also covers a backup from after the end of a recovery.

**Not taken.** Recovered events could keep their numbers only if they came in order and without gaps. They do neither, and the restored cluster's own terms need numbers too.

**Tests.** `a_backup_from_the_middle_of_a_recovery_takes_the_remaining_events`, and the one that follows it.
