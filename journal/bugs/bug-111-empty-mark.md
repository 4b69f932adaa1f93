# Bug 111: a deleted mark stayed empty after `/dev/shm` had been full

**How it showed.** By reading, and then with a real server. Its mark was deleted while `/dev/shm` was full. The server made the file again, and found no room for its note. It never tried again, and its status gave no warning.
A later kill counted as a reboot, so a bare majority waited for an operator. Nothing was lost, since an empty mark says nothing.

**Cause.** The fix of [bug 73](bug-73-deleted-mark-stayed-gone.md) made a mark again only if its name was free, and the failed try had taken the name.

**Fix.** An empty file counts as a deleted one.

**Test.** `a_deleted_mark_is_made_again_although_a_try_has_found_no_room` in `storage`, which fails without the fix.

**Cost.** None.

**A second reading** tried a stranger's empty file or pipe under the mark's name, a mark that is cut to nothing under its running server, and a twin that has just made the file and not yet written it.
A file that is not the owner's is never taken over, and a new mark is given the current note at once, so none of them makes a stale mark vouch. It found nothing, by reading alone.
