# Bug 493: a backup from the middle of a recovery does not take the remaining events

**Found by** an independent tester of recovery (a model). It is open.

**How it shows.** Restore a backup, recover some events, and take a second backup. Restore that one, and recover the remaining events. A completed payment is refused by name, and a freeze is left out in silence. Restoring the first backup works.

**Cause.** `recover/plan.rs` takes an event for later than the backup if its number is above the backup's last. Recovered events get new numbers, so the second backup's last number says nothing about the lost cluster's events.

**A fix to try.** While a cluster is recovering, let its backups keep the numbers of the backup that it came from.

**Test.** `a_backup_from_the_middle_of_a_recovery_takes_the_remaining_events`, which is expected to fail.
