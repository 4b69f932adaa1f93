# Bug 284: a copy joined two histories if the asker's own books were of the lost one

**How it showed.** In the random copies, once their histories were made to look alike: 5 of 300 seeds failed. It needs a shard that has lost commits, and an asker that has applied them: a joiner with an earlier copy, or a disk that is put back.
No lineage reached back to its books, and both histories had the same event at the seam, as in [bug 237](bug-237-equal-seam-in-two-histories.md). The asker took the shard's books and kept its lost events.
It then took lost keys for decided, and did not know keys that had paid.

**Cause.** The fix of bug 237 compares only the events that lie ahead of the books. For the others it relies on the [check of positions](bug-186-snapshot-of-a-stale-donor.md), which believes a position that is older than the lineage.

**Fix.** A request names the last event of the asker's books and that event's leader. The donor lends only if its own books have that event from the same leader, or have forgotten it.
If they have it from another, the donor says so. An asker that hears this from its leader stops as diverged, as it does for a seam that does not fit.

**Why it is safe.** Two histories in which one leader has made the same event number agree up to there. Within one history the leaders always agree, and books that are far enough to be of use have the event, so no honest copy is refused.

**Tests.** `so_does_one_whose_books_have_such_an_event_before_a_seam_that_fits` in `replica` fails without the fix.
`nor_if_its_histories_look_alike_and_its_disks_are_slow` is the new variant of the random copies. An event's date follows from its number there, its key is one of a few, and reads in the background take a random time.
The older variants date each event by the clock, so no two of their histories ever had the same seam.

**Cost.** A request is about 15 bytes longer, and there is one new message, both in protocol 16. For each request, the donor's thread may read one event for each doubling of the number of terms.

**Second reading.** No way was found to join two histories, or to stop a replica of a shard that has only one. `a_shard_with_one_history_refuses_no_copy_for_good_and_stops_no_replica` runs the random copies with retention, crashes, partitions and moves, and no disk that goes back. No replica may diverge, and all must catch up in the end.
By reading, a restored cluster's books pass, since its first events have no leader in any history. A donor with fewer events than the asker's lost books only refuses, and says why once it has as many. That asker serves nothing meanwhile.
The older variants of the random copies draw the same numbers and make the same checks as before.
