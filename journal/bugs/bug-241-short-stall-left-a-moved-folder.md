# Bug 241: a short stall of a shared server left its moved seat's folder for good

**How it showed.** By a second reading of [bug 234](bug-234-moved-folder-stayed.md), and then with real processes. A shared server with several shards was paused for 0.6 s, just as a joiner was named for one of its seats.
The move succeeded, but in three of six runs the old folder got no mark and stayed. Nothing was lost. On a busy machine this could have failed `a_cluster_grows_and_shrinks_without_being_felt_also_if_interrupted`.

**Cause.** A replica left its mark only if it had *applied* the entry that named the joiner. A small shard is copied in a tenth of a second, and the move needs only the other seats.
So the replica could hear of the move first, from a neighbour on its server, and then it takes no more entries.

**Fix.** The leader gives the seat away only once its holder has acknowledged that entry, unless the holder is silent or behind. And the holder also looks for the entry in the part of its log that it has not applied.

**Why that is safe.**

- The leader only waits longer before the same move. A holder that owes an answer for an election timeout is no longer waited for.
- The entry is the defence against a forged cluster file. Only a leader can put it in the log, and a follower takes the commit on a leader's word too. A later entry that calls the joiner off still counts.
- The folder goes only when the new holder has [applied all of that log](bug-205-move-deleted-lost-commits.md), so the entry has committed by then.
- A replica now remembers that it has diverged, so no entry that it finds later can earn it a mark.

**Tests.** `a_seat_moves_only_once_its_holder_has_logged_the_joiner_or_has_fallen_silent` and `a_joiner_counts_once_it_is_in_the_log_and_until_it_is_called_off_there`. Each fails without its half of the fix.

**Cost.** If the old holder stalls or dies just as its joiner is named, the move takes up to an election timeout longer. After a longer stall the folder still stays, as that of a machine that was down does, and `up` says so.

**Second reading.** The wait had no bound of its own, which is [bug 260](bug-260-holder-held-up-its-move.md). In tests, a move is not held up by a holder whose disk hangs, that has just started with or without its log,
that has diverged or is far behind, nor after a change of leader. The rest was only read. A log-only holder is unwilling, so it is not waited for, and a holder that leads had to hand over before this fix too.
A leader that has the naming entry only in a snapshot does not wait, so the folder may stay. An entry that was dropped or never committed can earn a mark, but the folder still goes only when the new holder has applied the whole log.
