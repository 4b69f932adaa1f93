# Bug 440: backups that were killed and retried stopped all forgetting

**Found by** an independent tester of the core (a model), by reading. The fix of [bug 400](bug-400-slow-backup-under-a-retention.md) caused it.

**How it showed.** With a retention of 10.8 s, a backup was killed at its first write and retried every 20 s. After 230 s the oldest payment that was kept was 220 s old. The disks would have filled.

**Cause.** A leader waits two minutes for a backup that has fallen silent. A retry within that time wants all that was kept for the one before, and so on for good.

**Fix.** When a leader gives up on an unfinished backup, and the horizon is more than half the retention late, it also stops waiting for the backups that began after that one. One that still runs takes a new checkpoint. A slow backup that began earlier keeps its hold.

Less patience would not do, since a supervisor can restart a backup before the horizon's next step.

**Cost.** Such retries still keep up to half a retention more. A sound backup that follows them may have to begin again once.

**Test.** `backups_that_are_killed_and_retried_do_not_hold_it_for_good` in `shard`. The case on real processes takes four minutes, so it is not in the suite. It passed afterwards, and so did a last backup.
