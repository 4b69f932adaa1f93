# Bug 45, in part: one slow page failed a whole backup

**How it showed.** A proxy held each page of events for longer than the client's deadline, as a slow disk would. The backup failed, and all that it had fetched was wasted.

**The cause.** A backup asked for each page with the deadline of an ordinary request, which is 10 s. To ask again would not have helped, since a read then starts afresh.

**The fix.** Once its checkpoint has been cut, a backup gives each page of books or events five minutes.

**The test** is `a_backup_waits_for_a_page_that_takes_longer_than_the_deadline`, which fails without the fix.

**The cost.** If a shard is lost for good during a backup, the command fails after five minutes, where it took 10 s.

**A second reading** found no fault in the longer deadline. Two backups were taken under load, between spells of full disks, and restored. Each held every payment acknowledged before it,
and when every key was sent again, each had paid exactly once.

**A third reading** found that a backup can now outlast an override, and then joined two histories. That is [bug 110](bug-110-backup-of-two-histories.md).
