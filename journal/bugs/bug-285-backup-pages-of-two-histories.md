# Bug 285: a backup still joined two histories if its last event fitted

**How it showed.** By reading the fix of [bug 110](bug-110-backup-of-two-histories.md), and then with real processes. While a backup waited for its next page, a shard went on from an old copy by the override. A few pages later it got its true folder back.
Both histories moved the same amounts. The backup reported no flaw, and lacked the keys of 8,192 acknowledged payments that were in its balances. A cluster restored from it would have paid them again.
By reading, one loss is enough if both histories have the same event at the cut, as in [bug 237](bug-237-equal-seam-in-two-histories.md).

**Cause.** Each page was asked for by its number alone, and the last event stood for all before it. An event does not name its history.

**Fix.** Each page goes on from the cursor of the one before, which a shard of another history refuses ([bug 239](bug-239-cursor-from-a-lost-history.md)). The last page ends at the cut, and its cursor must name the same leader as the one that was fetched before the books.
Otherwise the backup begins again with a new checkpoint, as it did.

**Why it is safe.** Two histories in which one leader has made the same event number agree up to that event. So each page is of the next one's history, and the last is of the books'. A shard with one history refuses none of these cursors.

**Test.** `backup::nor_if_only_its_middle_pages_are_from_the_other`, which fails without the fix.

**Cost.** None. No format changes.

**Second reading.** By reading, a shard with one history gives the same leader on both ways, also after a restore and across a change of leader. `backup::but_changes_of_leader_before_and_during_a_backup_are_no_flaw` shows the latter with real processes.
One gap was left: only the order of the requests tied the first cursor to the books. Two leaders of different histories can be alive at once, and one could give the books while the other gave the cursor and all events. That has not been staged.
Now the books that are read back must name the cursor's leader too, or the backup names its flaw. `so_are_events_that_fit_but_end_with_another_leader_than_the_books` in `backup` tests that check.

**Second reading of that check.** Nothing was found. `backup::a_backup_names_its_flaw_if_all_of_its_events_are_from_another_leader` takes a real backup through a relay that rewrites every cursor and event as a rival's, and fails without the check.
An honest backup cannot fail it. One op records a leader both for cursors and for the books, a cut always follows such an op, and a shard never forgets its last event.
`backup::nor_is_a_retention` takes backups after a change of leader, until the event that began the term is forgotten, and none has a flaw.
