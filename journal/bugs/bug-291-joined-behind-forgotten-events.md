# Bug 291: a copy appended a stale donor's events behind own events that the donor had forgotten

**How it showed.** By reading, and then in a test. It needs a shard that has lost commits, a retention, and an archive that is ahead of its books. A stale donor had forgotten most of those events, and the rest were the same in both histories, as in [bug 237](bug-237-equal-seam-in-two-histories.md).
The asker kept its events and appended the donor's, of which one had the key of an earlier one. The copy broke off, and the log fed the books. They cut the donor's events off, but the index now led that key to one of those. So the key was decided twice.

**Cause.** The fix of bug 237 kept events that could not be compared, and noted that in memory. The archive then held two histories, and its index keeps only the latest event of a key.

**Fix.** An asker gives up the events that it has not compared and that its donor has forgotten, with all before them, as it already did if those were all that it had ([bug 223](bug-223-copy-joined-two-histories-without-a-seam.md)).
The note and its two rules are gone.

**Why it is safe.** The state is one that a skip always led to. Books that remember what their archive has dropped neither lead nor lend until they have caught up (bugs [8](bug-08-op-depended-on-archive.md) and [70](bug-70-follower-with-a-gap.md)).
The write that takes the donor's first event to the disk also says what was given up. A crash before it leaves the archive as it was.

**Tests.** `no_event_is_appended_behind_those_that_the_donor_has_forgotten` in `replica` fails without the fix. `a_skip_within_the_archive_is_on_disk_with_the_next_event` in `storage` covers the archive on disk.
Two tests demanded that such events be compared with a later donor's, and now demand that they are gone.

**Cost.** If that copy breaks off, the replica shows `missing_history` until its books have reached the donor's horizon. If that horizon was lost, it can take until the shard's own has passed it. No format changes.

**Second reading.** The fix caused [bug 300](bug-300-given-up-key-in-the-same-batch.md). The two changed tests are as strict as before: no event that was never compared may serve books that remember its place.
In a shard with one history, every replica loses `missing_history` once the faults end. `a_shard_with_one_history_refuses_no_copy_for_good_and_stops_no_replica` demands that of the random copies.
