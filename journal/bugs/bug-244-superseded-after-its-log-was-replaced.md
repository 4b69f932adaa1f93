# Bug 244: a disk stayed superseded after a leader had replaced its log

**How it showed.** It was found in the second reading of [bug 238](bug-238-empty-disk-taken-for-superseded.md), by giving that story a damaged log in place of an empty disk.
The replica kept its snapshot, so its log did not count as empty, and it was taken for superseded. The shard then waited in `superseded_log` as before, with three sound disks of five. Nothing was lost.

**Cause.** The doubt lasted until the replica joined, and a log-only replica joins only once it has the history. Long before that, its log has become its leader's.

**Fix.** That of [bug 251](bug-251-superseded-disk-that-has-caught-up.md), which was found at the same time with a disk that had been put back, and has the same cause.

**Test.** The story `a_disk_is_no_longer_superseded_once_it_has_a_leaders_log` ends in `superseded_log` without that fix.

**Cost.** None.
