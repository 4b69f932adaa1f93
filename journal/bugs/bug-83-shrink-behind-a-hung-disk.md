# Bug 83: `shrink` waited behind one of its own machines whose disk hung

**How it showed.** The syncs of one machine of three never ended. `shrink` of all three began with another's seat, which the leader would not move while the hung replica lagged, and waited until its timeout.

**The cause.** The fix of [bug 40](bug-40-shrink-and-dead-machines.md) moves dead seats first, but took any replica that answered for a live one.

**The fix.** A replica counts as dead if one of its syncs has taken 10 s, or if it has stopped at an entry that it cannot decode.

**The test** is `a_replica_whose_disk_hangs_counts_as_down_but_one_slow_sync_does_not`. It covers only that rule, since only a dev cluster takes faults, and that cannot shrink.
The whole case was run by hand before and after the fix, with a preloaded library that hangs the syncs.

**The cost.** Such a seat moves without a copy beforehand, as a dead one does.

**A second reading.** It stuck an archive while the log still synced, and `shrink` waited behind that replica. That is [bug 100](bug-100-shrink-behind-a-stuck-archive.md).
